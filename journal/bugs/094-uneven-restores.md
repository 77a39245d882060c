# Bug 94: a restore dealt out ranges blindly, so one that would fit could fail

Seen in [the two-terabyte run](../measurements/two-terabytes.md#what-is-still-weak): nodes held 7.1 to 18.4 GB after a restore.

**Seen as** `disk_full` in 34 of 34 restores into five nodes, of which one had a small disk and the others ample room.

**Cause.** A deal gave every store as many ranges, whatever its room, and none to a store whose disk counted as slow.

**Fix.** A job says how many bytes it still brings. If every store has twice the room for an even share, the deal is as it was, so the balancer has nothing to undo. Otherwise it is in proportion to
free room, and slow stores are followers too. The balancer would then have levelled the counts until that disk was full, so it now spares a disk that is much tighter than the giver's.

**Left.** With room to spare, slow stores are still passed over and the balancer levels that afterwards. A node with no CPU left can still count as slow. Neither fails a job.
Zones go before room, a job too small to be split stays on its range's stores, and sizes are estimates, so a restore that only just fits can still fail with `disk_full`. None of this was run on a fleet.

**Tests.** `TestRestoreFitsThoughOneDiskLacksRoomForAnEvenShare`, `TestDealGivesFewerRangesToAStoreThatHoldsMuch`, `TestBalanceDoesNotFillACrampedDisk`.
