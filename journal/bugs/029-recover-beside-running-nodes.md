# Bug 29: `recover apply` took serving nodes for lost

**Seen as** an acknowledged key that was gone after `recover apply --lost 2,3` on a stopped node 1, while nodes 2 and 3 served. They set their
disks aside, and `status` was healthy. A rehearsal on a copy of one store took the live cluster's majority away in the same manner.
Found by review.

**Cause.** The plan had the nodes' addresses, and asked none.

**Fix.** A survey lists the addresses (survey format 2). The preview and `--yes` both refuse while any of them answers with a store of this
cluster, be it lost or surveyed. So does a listener that does not say what it is, such as a paused process, or a node with TLS when
`--certs-dir` is missing. A node that waits with an empty disk does no harm.

**Cost.** Up to 3 s for each 64 addresses that drop packets. A node that is cut off from this machine cannot be seen, so the operator must still turn it off.

**Tests.** `TestNodesThatAnswerWithTheirStoresAreNotLost`, `TestACopyOfARunningNodesStoreIsNotRescued`, `TestANodeThatCannotBeAskedIsNotLost`,
`TestALostNodeMayWaitWithAnEmptyDisk`.
