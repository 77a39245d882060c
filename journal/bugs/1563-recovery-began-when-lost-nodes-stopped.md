# 1563. A survivor began its recovery as soon as the "lost" nodes were stopped again

**Found by** the tester of the fix for [1323](1323-running-nodes-taken-for-lost.md). No release had it.

**How it showed.** The lost nodes were back before the survivor started. It waited, and said to stop all nodes. The operator stopped it last, and in between it gave the others up, with 20 acknowledged writes.

**Cause.** Each round of calls forgot what the one before had seen.

**Fix.** A survivor that sees a lost node running stores that in its share. The plan is then void until `apply` is run again, and the node no longer shows it to other survivors.

The same tester found that a running node was passed over if no survivor had heard of it. Three that were serving then set their stores aside. Now any running store of the cluster that was not surveyed voids the plan.

**Tests.** `TestRecoveryDoesNotBeginBesideALostNodeThatRuns`, `TestRecoveryDoesNotBeginBesideANodeThatNoSurvivorKnew`.
