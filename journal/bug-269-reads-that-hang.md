# 269. A holder whose disk reads hang keeps its leases

**Open.** It is a delay, and gives no wrong answer.

**How it showed.** An independent tester delayed each read of one node's files by 20 s. Gets of rows that were not cached reached their limit of 6 s, while `status` was healthy, in 2 runs of 2. They were quick again once the lease had been moved by hand.

**Cause,** by reading. A node times its log's writes and its flushes, and notes reads that fail. It does not time reads.

**Fix.** None has been tried. The tables' cache could report a read that has been under way for 5 s, as it does one that fails. Such a fault already moves the leases, and is forgotten once it passes.

**Test.** `TestNodeWhoseReadsHangIsReported`, which is expected to fail.
