# 490. A lost machine left one node with three times its share

**Cause.** Repair stayed in a range's cell and zone, and cells were levelled by their mean over all nodes. So a cell that had lost three of a zone's four nodes
put all their replicas on the fourth, and left most of them there.

**Fix.** A cell counts only the strength that its smallest zone can match, and its repairs go to other cells once that zone is full. See [the decision](../decisions/many-nodes.md#losing-a-machine).

**Test.** `TestLostMachineOverloadsNoSurvivor`.
