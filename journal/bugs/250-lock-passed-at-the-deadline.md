# 250. Two waiters at their very deadline passed a lock back and forth

**How it showed.** Simulator seed 70607 hung in one of seven runs, with a holder resuming gets for ever while its time stood still.

**Cause.** By reading: a waiter kept its place until 1 ns after its deadline, but a lock ends at it. At that instant two such waiters each got a lock that had ended, and woke the other. Real time moves on, so only the simulator could hang.

**Fix.** A place in the queue ends at the deadline too.

**Cost.** None.

**Test.** `TestLockIsNotPassedToAWaiterAtItsDeadline`.
