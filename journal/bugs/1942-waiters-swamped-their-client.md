# 1942. Tens of thousands of callers cut a hot key's throughput twentyfold

**Found by** the tester of the core. **Open** in part.

**How it showed.** Callers of one Go handle each waited for an `Update` of one key. 16,384 committed over 5,000 a second, and 65,536 about 300.

**Cause.** Each waiter of a batch woke ten times a second, and took the batches' one mutex to look whether its batch was stuck. Each that gave up moved the whole queue under that mutex.

**Fix.** One timer looks for the whole batch. A waiter that leaves moves only those before it.

**Cost.** None was seen.

**Left.** In one run on four busy cores, 65,536 callers then committed about 2,000 a second, unevenly, and 1,024 about 6,300. That was not traced, and has no test.
A call that runs out of time there can still say that no replica serves its range.

**Test.** `TestWaitersOfABatchCostNothingUntilTheyLeave`.
