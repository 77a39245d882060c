# 1700. A clean restart beside a dead node needed an operator if its voucher had restarted

**Found by** the tester of the fix for [1325](1325-lost-nodes-served-old-data.md), which caused it. No release had it.

**How it showed.** One of five nodes was dead. A second was stopped, a third was restarted meanwhile, and the second was started again. Its ranges with the dead node waited for `node abandon`.

**Cause.** A node must rule out a recovery before it trusts its voucher. The only proof that it took was that the voucher itself had stayed up.

**Fix.** A recovery stops every node, so any peer that has stayed up since the stop is proof. So are the checks of all peers. A run that has proof says so in its heartbeats, and that is proof for the next.
So the others may all restart in turn.

**What stays.** If the node and all its live peers were down at one moment, the dead one may have been recovered, and they wait. In a cluster of three, that is any restart of the voucher.

**Cost.** Three bytes in a heartbeat. A node of `c0f6c2cb` ignores them, and passes nothing on.

**Test.** `TestCleanRestartBesideADeadStoreOutlastsTheRestartsOfOthers`.
