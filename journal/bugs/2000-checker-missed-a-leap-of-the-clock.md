# 2000. The checker missed a leap of the machine's wall clock

**Found by** a run of CI.

**How it showed.** `TestSlice` had one violation in the round that keeps 10 s of history. Its text was cut from the output, so the cause is inferred.

**Cause.** The record runs on the monotonic clock, and the checker added that to the start to tell which timestamps must still be kept. In the failed run, a fault that its seed gives 4 s lasted 17.6 s by the wall clock, and a round of 20 s still dealt faults after 43 s.
So the wall clock had leapt ahead of the monotonic one, as after a suspension. The nodes then rightly drop history that the checker takes for recent.

**What failed.** About 60 runs of the slice and of its last faults, on a steady clock, all passed.

**Fix.** The recorder notes each leap, and the rules for kept history and expired backups follow the wall clock. History is judged by the reading of that long ago, so a leap still makes nothing older (T4).

**Test.** `TestHistoryIsJudgedByATrueClockAfterTheMachineWasSuspended`. With the wall clock of all the suite's processes put ahead by 13.6 s in that round, the old checker reported 10 violations and the new one none in three runs.

**Cost.** None. The product did not change.
