# 1431. An acknowledged revocation lapsed for 3 s after all nodes crashed

**Found by** the tester of access.

**How it showed.** Two certificates were revoked, and all nodes killed at once. After their start, the second certificate committed about 15 writes.

**Cause.** The revocation was committed in the cluster's tables, but a starting node goes by its own saved list, which was written in the background.

**Fix.** The command has every live node save the list before it answers.

**Test.** `TestRevocationIsOnEveryDiskOnceItIsAcknowledged`.

**Cost.** A call to each node. Beside one that has just died, the command waits until gossip finds it silent. A node that is down or cut off meanwhile is row K25, which is open.
