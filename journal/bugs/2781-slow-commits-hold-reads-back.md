# 2781. Slow commits held a node's reads back

**How it showed.** On [30 servers whose hosts robbed many of them](../measurements/where-the-time-goes.md#the-third-table), sound nodes cut their credit to a few calls, and reads waited in their clients for seconds.

**Cause.** Credit was cut once a node's commits took over 0.2 s, even if they waited for other nodes. A client had one window at a node, for reads and commits alike.

**Fix.** Plain reads have [a window of their own](../decisions/credit-for-reads.md), which only late batches or a lack of cores cut.

**Test.** `TestCommitsThatWaitForPeersHoldNoGetBack`, `TestReadsAreCutOnlyForLateBatchesOrALackOfCores` and `TestOnlyPlainReadsPassCommitsThatWaitForCredit`.
