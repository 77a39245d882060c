# 2781. Slow commits hold a node's reads back (open)

**How it showed.** On [30 servers whose hosts robbed many of them](../measurements/where-the-time-goes.md#the-third-table), sound nodes cut their credit to a few calls, and reads waited in their clients for seconds.

**Cause.** Credit is cut once a node's commits take over 0.2 s, even if they wait for other nodes. A client has one window at a node, for reads and commits alike.

**Fix.** None yet. Plain reads need a window of their own, which only late batches or a lack of cores may cut. That takes a new field, and a change in the Go client.

**Test.** `TestCommitsThatWaitForPeersHoldNoGetBack`, which is expected to fail.
