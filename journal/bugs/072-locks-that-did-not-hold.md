# 72. Locks did not hold against some writers

**How it showed.** An `Update` that locked a key lost 89 runs in 20 s. One that took over 3.2 s never finished. Found by review.

**Cause.** A blind part passed the lock if its transaction had one elsewhere, an `Exec` waited only for its first locked key, and no lock was ever renewed.

**Fix.** The one rule of [bug 70](070-oldest-goes-first.md), which also has the cost. A lock holds against every younger write, and a long run renews it.

**Tests.** `TestLockHoldsAgainstWritersThatLockInAnotherRange`, `TestLockHoldsAgainstAnExecThatQueuedForAnotherKey`, `TestLongUpdateIsNotStarved`.
