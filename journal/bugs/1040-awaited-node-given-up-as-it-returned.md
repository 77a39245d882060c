# An awaited node was given up as it returned

**Seen** on four real processes. A drained node was away for three times `dead_after`, and missed 2 MB. When it came back, all 16 of its replicas of users' ranges were rebuilt
elsewhere, which moved 128 MB. No data was lost. A node that is awaited for its size met the same rule.

**Cause.** Gossip hears a returning node before heartbeats do. A node that gossips but is out of touch is given up after `dead_after`, and that time counted from the start of its absence.

**Fix.** For a node that was awaited beyond `dead_after`, it counts from the return. In the same scene the node keeps its replicas, and 1.7 MB move.

**Test.** `TestAnAwaitedNodeGetsDeadAfterToComeIntoTouch` in `internal/placement/maintenance`.
