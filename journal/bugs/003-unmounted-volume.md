# Bug 3: a start before the volume was mounted ended a node's life

**Seen as** a node that was told to check its mount, and then set its intact volume aside. With one more lost disk, or one old one, an acknowledged
write was gone. Found by review.

**Cause.** A request to join with an empty directory abandoned the node at that address. And `node abandon` judged only ranges that had a replica on a running node.

**Fix.** Only a node that has found its own store old or damaged is abandoned without an operator. An empty one gets no new life while any range of the old
store is unserved, since a new life excuses the old one just as the command does. It is told so even while the cluster's own tables wait.
`node abandon` is refused while some range has no replica on a running node.

**Cost.** A node that returns from a power cut with no disk needs `node abandon`.

**Tests.** `TestUnmountedVolumeKeepsItsLifeWhileARangeNeedsIt`, `TestUnmountedVolumeBesideAnOldDiskLosesNothing`, `TestAbandonIsRefusedWhileARangeIsOutOfSight`, and the fault `disk-lost-in-outage`.
