# K31. An I/O error ended a node that was changing stores

**Found by** a reading of [bug 140](140-full-disk-between-stores.md), which left it as a limit.

**How it showed.** A node that had found its disk old or damaged exited with `input/output error`, if one write failed as it marked the old store or made the new one.

**Cause.** Those steps were repeated only for a full disk.

**Fix.** They are repeated after an I/O error too. That trusts no failed sync, since each try writes its files afresh. A directory that cannot be listed now only means that the old store is kept.
The simulator no longer excuses such an exit.

**Cost.** A node on a disk that fails for good stays up and logs that, where it exited. An I/O error in a log's own write still ends the node, by design.

**Test.** `TestNodeThatGivesUpItsStoreOutlastsIOErrors`.
