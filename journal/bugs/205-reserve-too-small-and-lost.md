# 205. Collected space stayed taken on a disk without a free byte, and the reserve was lost

**How it showed.** Found by an independent trial on real nodes, as the rest of [164](164-collected-space-stays.md) and [165](165-abort-on-full-disks.md). Shown again with three disks of 400 MiB, 40 MB of rows of which a quarter
were deleted, and no byte free: two minutes after `history` was lowered, one node still had all 40 MB.

**Cause.** Five things.
- A rewrite needs room for what is left of a table, and tables could be larger than the reserve: 64 MiB beside a 64th of a small disk, and 128 MiB beside 64 on a large one. The last 8 MiB and a step of 1 MiB came off that too.
- Only one slice was rewritten. If its table had others, that took room and freed none.
- The reserve was lent for rewrites that could not fit, and whenever the flusher woke with nothing to do. Each time, whatever filled the disk could take it.
- It took back only what was free as a write ended. A table that a reader still held went later.
- What it had lost was not made up while the disk stayed full.

**Fix.** New tables hold at most a 128th of the disk, and the reserve grows to what a rewrite of the largest needs. On a full disk all slices of a table are rewritten together, and the last room is reserved byte for byte.
The reserve is lent only for a flush, or for a rewrite that then fits. The space of each removed table goes to it first, until it is whole. No format changes.

**Cost.** The reserve reaches about 136 MiB once tables do 128, which takes a run of 256 GiB. A disk under 16 GiB may have smaller tables, and so more. Throughput was not measured.

**Limits.** A table that is over a 64th of the disk is freed only if what is left of it fits. That may be one from an earlier release, or one with very many versions of a key, which are never divided. Those of 165 stand.

**Tests.** `TestCollectedSpaceComesBackOnDisksWithoutAFreeByte` is the case above, on real nodes. In the engine: `TestSpaceComesBackOnASmallDiskWithoutAFreeByte`, `TestReserveHasRoomToRewriteTheLargestTable`,
`TestSpaceComesBackFromATableOfSeveralSlices`, `TestReserveIsNotRiskedInVain`, `TestReserveIsRepaidForARewriteOnceItsTableGoes` and `TestReserveGrowsBackFromWhatTheTreeFrees`. All fail without the fix.
