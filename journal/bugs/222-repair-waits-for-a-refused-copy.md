# 222. Repair overfilled a tight disk, and then waited for it

**How it showed.** Found by an independent trial, after [174](174-repair-onto-a-tight-disk.md). The only other node in a lost node's zone had 50 MiB of room. Repair left it 2 to 8 MiB,
and up to five ranges were still at two replicas 17 minutes later, though another node had 450 MiB.

**Cause.** Each holder took only its own gifts off the gossiped room, so three holders spent it three times. The node refused the late copies, but a failed copy was only ever tried again.
The move's timeout of 15 minutes did not help: tries at the same index look like one long copy, which extends it. Nor would the planner have remembered the failure.

**Fix.**

- A holder prefers a disk that has the room even if every other node of the cell gives it as much. A move between zones or cells needs such a disk.
- Once three copies in a row have failed over 10 s, for any reason, the holder refuses the change and drops the learner. It does so whichever node asked, so balancing moves end too.
- A planner whose move failed after 10 s or more takes that node as a last resort, for ten times as long, or until the node has been away.

**Cost.** Two replicas share a zone sooner: in a cell of twelve, once the other zone's disks have less room than twelve times the range's size, where it was twice.
Balancing by counts and load does not shun a node, and may lose 10 s at a time to it.

**Tests.** `TestHoldersThatRepairAtOnceDoNotSpendTheSameRoom`, `TestMoveWhoseCopyKeepsFailingEnds`, `TestStoreThatAReplicaFailedToReachIsALastResort`.
