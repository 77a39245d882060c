# 126. With deadlines, too many callers stall commits across ranges (open)

**How it showed.** 800 callers in 200 clients each added to two hot keys in different ranges, with a deadline of 1 s. Next to none succeeded, against 300 a second from 16 callers.
About 150 commits a second still applied, each just after its caller had left with `outcome_unknown`. Found by an independent tester of the clients.

**Cause.** The fix of [bug 102](bug-102-deadlines-and-queues.md) covers only locks. The commit queue and the waiters for parts still serve the oldest, which has the least time left.

**No fix was tried.** They could pass over such a waiter too, but early reads build on the order of the commit queue, so that needs care.

**Test.** `TestMoreCallersWithDeadlinesKeepTheThroughputAcrossRanges` is expected to fail.
