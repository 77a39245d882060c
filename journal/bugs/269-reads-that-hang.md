# 269. A holder whose disk reads hung kept its leases

**How it showed.** An independent trial delayed each read of one node's files by 20 s. Gets of rows that were not cached reached their limit of 6 s, while `status` was healthy, in 2 runs of 2. They were quick again once the lease had been moved by hand.
It was a delay, and gave no wrong answer.

**Cause.** A node timed its log's writes and its flushes, and noted reads that failed. It did not time reads.

**Fix.** The node's file system counts the reads and opens that are under way, of tables, the log and all else. One that lasts 4 s is a fault: `status` names it, and the leases move.

- Time is counted in looks, four a second, so a paused process sees one look and no fault. A busy disk has none while each read ends in time.
- A node without leases reads little and would look well. So the fault outlasts the read by 10 s, which doubles with each relapse up to 5 minutes.
- A range's own loop reads a large prepared part that comes with a lease (before bug 2370, also at a split), and for a follower that is behind, and then can hand no lease on. So after 6 s the node lets its leases lapse, as for a flush that is stuck (L2).
  It does so only while each of its ranges has two other voters that take leases. Otherwise one bad read would take away ranges that it can still serve.

The store is never given up for this. With the first case on real processes, one get took 5.1 s and the next ones did not wait. `status` was healthy again 10 s after the delay ended. A pause of 8 s gave no fault.

**Limit.** A first test hung the log's reads just as a follower restarted. In one of 33 runs under load a write still waited when the run was ended, and two of ten more did not end, unexamined.
The likely cause, not confirmed, is that the hung loop had not vouched for that follower, so the range waited for both, as it must (R6).

**Cost.** Two atomic additions for a read that may go to the disk, and none for one that a cache answers on Linux.

**Test.** `TestNodeWhoseReadsHangIsReported`, `TestHolderWhoseLoopHangsInAReadLeavesItsRange`, which fails without the lapse, and `TestNodeWhoseReadHangsGoesOnWhereItIsNeeded`, which fails without its condition.
`hung_reads_test.go` has the rules.
