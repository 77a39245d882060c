# Bug 8: an old disk with no replicas vouched for itself

**Seen as** a lost write, after a lagging replica sent the old disk a copy of the range and won its vote. Found by review.

**Cause.** Once all the replicas on a disk were vouched for, so was every later one. That held at once for none, and was wrong for any replica that the disk had forgotten.

**Fix.** Under [the new R6](../decisions/vouching.md) no store is vouched for, only replicas. One that comes as a copy starts in doubt, unless its range provably began in this run.

**Tests.** `TestOldDiskWithNoReplicasIsNotVouchedFor`, `TestRangeRecoversWithAReplicaThatSkippedItsSplit`.
