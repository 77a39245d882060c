# Bug 19: a copied store ran as the same node

**Seen as** two processes that both served as node 1, failed scans, and an address at which no empty store could rejoin afterwards. A node that had
only borrowed an address left the same trouble. A copy of a one-node cluster backed up into the original's chain. Found by review.

**Cause.** The copy took node 1's address in the member table and in the table of nodes, and the peers' verdict on its disk went to whichever process had that address then.

**Fix.** A store that starts at a new address first asks its last one, and refuses to start if it is running there. If the original was off just then, the peers
echo the run that they know, [on the loser's own streams](129-store-left-behind.md). A store records an address only once a peer has accepted it,
and takes its own back from a node that borrowed it.

**What remains.** A copy that cannot reach its original or any peer is, in every bit, a store that has moved. In a cluster of one it therefore serves, unless [its join list](121-disk-of-a-single-node.md) names the original, and its
backups start a new chain at the same URL, as after disks were put back. The earlier chain stays.

**Cost.** Up to 2 s at the first start at a new address, if the old one drops packets.

**Tests.** `TestCopyOfARunningStoreDoesNotStart`, `TestStoreWhoseCopyWasAcceptedStops`, `TestStoreThatNoPeerAcceptsTakesNoAddress`, `TestEmptyDiskIsRecognisedAtAnAddressThatWasBorrowed`.
