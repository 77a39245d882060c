# 1003. The status was healthy while a range had two replicas in one zone

**How it showed.** In the runs of [bug 964](964-half-moved-ranges-shared-a-zone.md), the status said nothing of the ranges that then stopped with one zone.

**Cause.** It counted a range's live replicas, and not their zones.

**Fix.** With three zones or more, such a range is a problem if placement has a node to spread it to. The status asks the planner's own rule, for a range of the full `range_size`.
Otherwise it is named in a note, since a zone without room can leave it so for good, and a rolling restart waits for a healthy status.

**Cost.** After a zone that was rebuilt elsewhere returns, or a third zone is added, the status is unhealthy until the replicas have moved there.

**Tests.** `TestRangeThatNeedlesslySharesAZoneIsUnhealthy`, `TestRangeThatCannotLeaveASharedZoneHoldsUpNoRestart`.
