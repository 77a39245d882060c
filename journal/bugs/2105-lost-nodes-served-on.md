# 2105. Nodes that `recover` had given up served on

**Seen as** old values, and acknowledged writes that were gone once all nodes met. Either three lost nodes with all replicas of a range started again, or two were only cut off and never stopped.

**Cause.** A range served on the word of its own replicas. Nothing asked whether its nodes still belonged to the cluster.

**Fix.** Restarted nodes get no run, since a survivor has a replica of the cluster's own tables. Nodes that are cut off with fewer than half of the members lose the members' lease, and the survivors wait for that.
Otherwise `recover` needs `--lost-are-off`, and the survivors become another cluster. See [one history](../decisions/one-history.md).

**Tests.** `TestRangeWhoseNodesWereAllGivenUpServesNothingWhenTheyReturn`, `TestNodesThatAreOnlyCutOffStopBeforeMostMembersGoOn`, `TestSurvivorsOfHalfOrFewerBecomeAnotherCluster`, `TestTablesThatAreKnownToHaveMovedAreNotRecoveredFrom`.
