# 1321. Repeating a finished recovery undid every write since

**Found by** the tester of the operator's tools.

**How it showed.** After `recover --whole` the only survivor took 20 writes. It was surveyed and recovered again, with no new loss, and all 20 were undone.

**Cause.** A plan took over the whole time of an earlier one until the lost replicas had been replaced. That was meant for an `apply` that had been interrupted, and did not ask whether the cluster had served since.

**Fix.** Nothing is taken over from a recovery that any survivor knows to be finished. So a second loss does not reach back to the first either. A plan that changes no range, and names only nodes that a finished one gave up, is refused.

**Cost.** After a finished `--keep-partial`, going back to the whole time takes `waybill revert`.

**Test.** `TestFinishedRecoveryIsNotRepeated`.
