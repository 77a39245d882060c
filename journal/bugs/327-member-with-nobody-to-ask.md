# 327. A member of a larger cluster could run with nobody to ask

**How it showed.** A first node with no `--join` admitted others and went on so. With a disk from before that, it served old values ([121](121-disk-of-a-single-node.md)).
With an empty one, `init` founded a second cluster ([93](093-init-with-no-join-list.md)). Nobody had changed a flag.

**Cause.** Only the flags lie outside the disk, and they were the same for a cluster of one and for a member of many.

**Fix (U7).** A node whose list names no other node admits nobody, and refuses a store that has peers. An address is not another node's if the node itself answers there, as under a second spelling, or another cluster does.
The store is refused before it is migrated, so the earlier release still runs on it.
A disk that knows no living peer waits for every listed address, even a removed or lost node's, and even after `recover`: the cluster may have grown again just there.

| Weighed | Why not |
|---|---|
| A flag `--single-node` | It says what an empty list says already, and breaks every cluster of one |
| A note in `status` | It was there, and kept nothing from happening |

**Cost.** A cluster of one restarts once to grow. A member that had no list needs one at its upgrade. The last node of a cluster that has shrunk, or been recovered, must drop its list to start alone.

**What remains.** Flags that go back with the disk are, in every bit, the cluster of one that they once ran. That is an assumption of the guarantees.
An empty disk with its list taken away is a new cluster of one by the operator's word; the checks of bug 93 still catch most such slips.

**Tests.** `TestClusterOfOneAdmitsNobodySoItsNodeFoundsNoSecondCluster`, `TestStoreWithPeersDoesNotRunAsAClusterOfOne`,
`TestCopyOfTheOnlySurvivorServesNothingOld`, `TestDiskThatKnowsOnlyDepartedNodesAsksAtTheirAddresses` and `TestLoneNodeWithNoJoinListDoesNotGrow` fail without the fix.
`TestCopyOfALoneNodeThatIsPutBackWithItsFlagsServesNothingOld` is expected to fail.
