# 1700. A clean restart beside a dead node needed an operator if its voucher had restarted

**Found by** the tester of the fix for [1325](1325-lost-nodes-served-old-data.md), which caused it. No release had it.

**How it showed.** One of five nodes was dead. A second was stopped, a third was restarted meanwhile, and the second was started again. Its ranges with the dead node waited for `node abandon`.

**Cause.** A node must rule out a recovery before it trusts its voucher. The only proof that it took was that the voucher itself had stayed up.

**Fix.** A recovery stops every node, so any peer that has stayed up since the stop is proof. Running stores also pass on, in memory only, the earliest run of each that they have met or been told of.
A store that is told of an earlier run of its own knows that they were never all down. So the others may all restart in turn.

**Tried first.** A flag that a run set once all its peers had checked it, and passed on. A tester brought 1325 back with that: a lost node that shared no range with a survivor set it, and so resumed the others.

**What stays.** If the node and all its live peers were down at one moment, the dead one may have been recovered, and they wait. In a cluster of three, that is any restart of the voucher.

**Cost.** About six bytes for each store, in the first heartbeats after a start or a join. A node of `c0f6c2cb` ignores them, and passes nothing on.

**Tests.** `TestCleanRestartBesideADeadStoreOutlastsTheRestartsOfOthers`, `TestStoreThatMissesNobodyResumesNoOtherAfterAShutdown`.
