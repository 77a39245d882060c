# 1742. An empty cluster's read as of exactly a link's end changes when it becomes a standby (open)

**Found by** the tester of the fixes to standbys, feeds and restores, as a lead.

**How it shows.** An empty cluster is read as of the very nanosecond at which another cluster's link ends, and then loads that link as a standby. The same read now has the primary's rows, against P3.

**Cause.** [1342](1342-first-load-beneath-reads.md) refuses the times at which the cluster may have been read empty, but for those that it has shown as applied.

**Why it stays.** A range keeps one high-water mark, so it cannot tell that read from none. To refuse the time, a standby would have to show nothing until a link ends after its start, and one whose primary is gone could never be promoted.
A list of all times that were read, durable before each answer, would tell. It was not tried.

**Test.** `TestEmptyClustersReadAtALinksEndKeepsItsAnswer` is expected to fail.
