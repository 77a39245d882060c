# 164. Collected large values kept their space, so a full disk stayed full

**How it showed.** Found by an independent trial of the core; also in 6de72b7. A node had 290 MB of old versions of 100 KB values, and its disk was 96% full.
Lowering `history`, as the runbook says, collected them and freed nothing. Writes stayed refused, also after a restart.

**Cause.** Four things.
- Only flushed runs start a compaction, and an idle buffer is flushed only from 4 MiB on. The erasures of large values are far less.
- An erasure counted as an entry of the store's mean size. Beside a million small rows, 290 MB counted as under 1 MB.
- What removed replicas and cleared imports left of shared tables stayed until it was a sixteenth of the store, however full the disk.
- On a disk under 1.3 GB, the last 5% was less than the 64 MiB that compactions must leave.

**Fix.** The tree measures its garbage. After erasures, and when the disk becomes full, the compactor tries evenly spread bytes of each slice, and asks whether newer runs or the buffers
cancel their entries. A slice of which half is cancelled, or a 32nd on a full disk, is rewritten in place without those. That needs room for only what is left of one slice, may use all but
the last 8 MiB, and is tried when other compactions lack room. On a full disk, unused parts of tables are shed from a 128th on. Writes are now refused at the same limit as imports, which leaves a small disk 192 MiB.
No format changes.

**Not taken.** Erasures could carry the size of what they cancel. That needs a new format, knows nothing of compression, and would not help a store that is stuck already.
Sampling erasures in place of bytes misses a few large ones among many small.

**On the way.** The first fix doubled the flushes and compactions of a small store whose writes were soon collected. A busy store with room now leaves its buffer and its new tables alone.
In `TestSteadyCollectionAddsLittleWork`, compactions write 14.6 MB with no surveys, wrote 31.4 with the first fix, and write 15.9 now. `TestSpaceComesBackWhileWritesGoOn` guards the other side.

**Cost.** A survey reads 8 to 32 blocks of each slice that has newer keys above it, and looks each entry up. With room it rests a quarter of a second for each such slice, and a rewrite
frees about as much as it writes, or more. On a full disk it reads 16 times as much, rests 10 s, and may write 31 times what it frees. Its effect on throughput was not measured.
A disk under 3.75 GiB refuses writes sooner: one of 1 GiB from 81%.

**Tests.** `TestSpaceOfAFewLargeEntriesComesBack`, `TestFewErasedEntriesAreWorthARewriteOnlyOnAFullDisk`, `TestSmallRemovedSpanIsWorthARewriteOnlyOnAFullDisk` and
`TestSmallDiskRefusesWritesWhileCompactionsStillHaveRoom` each fail with their part of the fix taken out. The tree's model test reaches the new rewrite, and fails if that ignores timestamps.
In the trial's two cases, writes resumed within 30 s of the new setting, and the engine went from about 320 MB to under 40, of which 28 are [its reserve](165-abort-on-full-disks.md).
