# 140. A node exited if its disk was full as it changed stores

**How it showed.** Found by the simulator, in about one seed in a hundred of those with failing disks. A node that had found damage, or that its disk was old, exited with `no space left on device`.

**Cause.** Marking the old store, making the new one and starting that were each tried once.

**Fix.** They are repeated each second while the disk is full. The old store is closed first, so it serves nothing meanwhile. `init` still fails at once, since its caller waits for the answer.

A sibling went with it, from about one seed in 250. A log whose write had failed dropped all later ones and closed its files, and Raft could panic at that before the node had exited.
It now takes writes and can be read until it is closed, as on a disk that hangs. Nothing of that becomes durable or is acknowledged. Only the simulator tests this.

An I/O error in those steps still ended the node, until [K31](K31-io-error-between-stores.md).

**Test.** `TestNodeThatGivesUpItsStoreWaitsForRoom`.
