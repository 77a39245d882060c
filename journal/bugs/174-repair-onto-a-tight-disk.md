# 174. Repair chose a tight disk, though others had room

**How it showed.** Found by an independent trial. A lost node's replicas were rebuilt on a node whose disk was nearly at its limit, while others had room.

**Cause.** Repair passed over only disks that were full already, and favoured the node with the fewest replicas. That is just the one that [jobs and the balancer](094-uneven-restores.md) had spared.
It did not pass over slow disks either, as the manual said it did.

**Fix.** One rule serves repair, decommissioning, and moves between zones and cells. A store must have twice the range's size free, and that counts for more than zones and cells. Among those that
are then equal, a disk with under half of the most room is passed over, unless it has room for all that the holder's store holds. Slow disks come next. If no disk seems to have the room, repair takes any that is not full.

**Cost.** A range may have two replicas in one zone a little sooner: once the other zone's disks lack room for it, and not only once they are full.

**Test.** `TestRepairGoesWhereThereIsRoom`.
