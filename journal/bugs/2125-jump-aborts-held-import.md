# 2125. A jump of the clocks aborted a held import

**How it showed.** All clocks jumped by 25 hours while the nodes ran. An import that had been held for seconds failed as "held for too long".

**Cause.** The hold's end was compared with the plain time, and not with the steady one that ages go by (T4).

**Fix.** A hold, and the claim of a node that has the only copy of an import's input, lapse by the steady time. Other claims still go by the plain one, since an adoption costs such a job nothing.
Retirement, pins, the hold on history and the schedules' deletions already used the steady time.

**Cost.** Only a node that has run for an hour ends a hold.

**Test.** `TestJumpOfTheClocksEndsNoHoldAndTakesNoSoleCopy`.
