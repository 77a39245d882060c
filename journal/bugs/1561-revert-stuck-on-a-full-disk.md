# 1561. After `recover --whole`, one full disk kept the cluster from serving anything

**Found by** the tester of power loss and full disks.

**How it showed.** The survivor had 150 MiB free, which counts as full, and one row to put back. It served nothing, advised adding nodes, and refused them.

**Cause.** The revert's writes were held to the limit for new data, while R20 kept out every delete and every new node.

**Fix.** While a node's recovery is unfinished, its ranges take writes up to the limit for what is already replicated, less what compactions leave. Past that, the advice is to free space or move the store.

**Not chosen.** `apply` does not refuse beforehand. Only reading all versions could tell how much room the revert needs, and moving the store works as well afterwards.

**Test.** `TestRevertUsesTheRoomThatNewDataIsRefused`.
