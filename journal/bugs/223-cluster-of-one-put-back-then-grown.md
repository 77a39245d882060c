# 223. A cluster of one forgot its lost history once it had grown and lost a node

**How it showed.** Found by an independent trial of the fix of [bug 128](128-feed-after-nodes-added.md). A single node was put back, others were added, and one of those was wiped or removed. A time from the lost history then started a feed.

**Cause.** A wiped node, or a gap in the numbers, counts as a store that may have served. Only that store had known that its node was added later.

**Fix.** A node's first store also copies the time before it was made to the cluster's own tables, and a feed takes that in place of the answer of a later life.

**Cost.** One write for each new node. A node that is lost before that write still counts as one that may have served.

**Test.** `TestClusterOfOneThatWasPutBackRemembersItThoughItGrewAndLostADisk`.
