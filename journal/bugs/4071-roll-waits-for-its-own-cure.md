# 4071. The chart could not roll out the cure for an unhealthy cluster

**Found by** an independent tester, with real nodes and a mock API server.

**How it showed.** The storage's key was rotated, and backups failed. `helm upgrade` with the new key replaced no pod, since the cluster was not healthy.

**Cause.** One bit answered both "is anything wrong?" and "may a node stop now?".

**Fix.** The status has `node_may_stop`. It leaves out the problems of backups, purges, standbys, fences and jobs, and a range that has three sound voters or more and should have five. The roll goes by it, as does `waybill status --may-stop` in the steps of an upgrade.

**Test.** `TestOnlyProblemsOfNodesAndReplicasKeepANodeFromStopping`.

**Cost.** A node of an earlier release cannot tell, so its answer counts only if it is healthy.
