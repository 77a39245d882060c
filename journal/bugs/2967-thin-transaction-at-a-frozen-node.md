# 2967. A thin client's transaction waits out `node_timeout` at a frozen node

**Open.** It costs only time: 5 s by default, after which the transaction goes on at another node.

**Cause.** A thin client sends a transaction through one node, and leaves that only once it has been silent for `node_timeout`. A [quick failover](../decisions/cut-and-return.md#what-stands-in-the-way) of the node's leases does not shorten that.

**Test.** `TestTransactionLeavesAFrozenNodeSoon`, for the TypeScript client only.
