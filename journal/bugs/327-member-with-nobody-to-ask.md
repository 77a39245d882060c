# 327. A member of a larger cluster could run with nobody to ask

**How it showed.** A first node with no `--join` admitted others and went on so. With a disk from before that, it served old values ([121](121-disk-of-a-single-node.md)).
With an empty one, `init` founded a second cluster ([93](093-init-with-no-join-list.md)). Nobody had changed a flag.

**Cause.** Only the flags lie outside the disk, and they were the same for a cluster of one and for a member of many.

**Fix (U7).** A node whose list names no other node admits nobody, and refuses a store that has peers. Flags that go back with the disk still defeat that. See [the decision](../decisions/cluster-identity.md#a-cluster-of-one).

**Tests.** `TestClusterOfOneAdmitsNobodySoItsNodeFoundsNoSecondCluster`, `TestStoreWithPeersDoesNotRunAsAClusterOfOne`,
`TestCopyOfTheOnlySurvivorServesNothingOld`, `TestDiskThatKnowsOnlyDepartedNodesAsksAtTheirAddresses` and `TestLoneNodeWithNoJoinListDoesNotGrow` fail without the fix.
`TestCopyOfALoneNodeThatIsPutBackWithItsFlagsServesNothingOld` is expected to fail.
