# 1742. An empty cluster's read as of exactly a link's end changed when it became a standby

**Found by** the tester of the fixes to standbys, feeds and restores, as a lead.

**How it shows.** An empty cluster is read as of the very nanosecond at which another cluster's link ends, and then loads that link as a standby. The same read now has the primary's rows, against P3.

**Cause.** [1342](1342-first-load-beneath-reads.md) refuses the times at which the cluster may have been read empty, but for those that it has shown as applied.

**Fix.** While a store has no rows, its holders make each time that a caller chooses durable before they answer. A standby refuses such a time, though it shows it as its present.
After 32 times a range notes no more, and counts all as read.

**Cost.** Up to 32 log entries for each range, and none once its store has a row. If an empty cluster was read as of that many times, the ends of the links from before `standby start` cannot be named.

**What failed.** The range's own time of its last write was to say that it is empty. But a founding and a split raise that too, so the test still failed. The store is asked instead.

**Open.** A tester of the fix found that a node's get of several keys at the present counts as a chosen time too. `TestGetsOfAnEmptyClustersPresentLeaveItsFirstLoadReadable` is expected to fail.

**Test.** `TestEmptyClustersReadAtALinksEndKeepsItsAnswer`.
