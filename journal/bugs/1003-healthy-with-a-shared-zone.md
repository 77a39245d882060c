# 1003. The status is healthy while a range has two replicas in one zone

Open.

**How it showed.** In the runs of [bug 964](964-half-moved-ranges-shared-a-zone.md), the status said nothing of the ranges that then stopped with one zone.

**Cause.** It counts a range's live replicas, and not their zones.

**So far.** A note names those ranges if the cluster has three zones or more. It is not a problem, since a zone without room can leave them so for good, and a rolling restart waits for a healthy status.
A fix must tell the ranges that placement will move from those that it cannot.

**Tests.** `TestRangeThatNeedlesslySharesAZoneIsNoted`. `TestRangeThatNeedlesslySharesAZoneIsUnhealthy` is expected to fail.
