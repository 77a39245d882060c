# 912. A lock that went out of turn could close a circle of waits

**How it showed.** In seed 789 of `TestWaits`, once that had bookings, though none was in the circle. On real nodes a lock's lapse ends such a circle, usually after 100 ms.

**Cause.** A transaction that has other locks waits only for an older owner. But the lock could then go to a younger waiter out of turn, and the older slept on. The younger could come to wait for one of its locks.

**Fix.** Such waiters are woken, and do what they would have done had they come then. At first we woke only commits, and two of 100,000 seeds showed the same for locking reads. Now all of those seeds pass.

**Tests.** `TestCommitStopsWaitingForALockThatGoesToAYoungerOne`, and `TestWaits` with `-seeds 28145-28145`.
