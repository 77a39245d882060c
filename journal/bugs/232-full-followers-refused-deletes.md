# 232. Followers on very full disks refused a batch of deletes for good

**How it showed.** Found by an independent trial. With every disk at 99.5%, one transaction deleted 5,000 keys. It never ended, and nor did any later delete or backup of its range.

**Cause.** A follower reserves room for an append of 128 KiB or more, and refused it past 99% of its disk. That is harmless while the other two replicas commit. But the holder accepts deletes on any disk,
so with both followers that full, or one beside a dead node, the entry never committed. Writes and import blocks that were on their way as the disks filled could do the same.

**Fix.** A leader whose entries have waited for half a second with no commit marks its appends as awaited, until those entries commit. A follower takes an awaited append that reaches the commit index
without reserving, as it does small ones. It takes an earlier one, which is part of a backlog of any length, up to the limit for rewrites that free space.

**What we did not do.** Taking every append would let imports in flight fill a small disk that their ranges can do without. Taking only deletes would leave them stuck behind an earlier write.

**Cost.** Where a range needs a follower that is over 99% full, each large append takes about 0.6 s. A follower still refuses a copy of its range past 99%, and a backlog within 8 MiB of the disk's end.

**Tests.** `TestLargeDeletesGoOnWhenEveryDiskIsFull`, `TestFullFollowerCatchesUpOnceItsRangeNeedsIt`, `TestFollowerWithAFullDiskTakesWhatItsRangeAwaits`.
