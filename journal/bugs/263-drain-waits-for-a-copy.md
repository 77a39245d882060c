# 263. A drain waits for the copy of a range

**How it showed.** Found by an independent trial. A range of 100 MB was being rebuilt over a link of 1 MB/s when its holder was drained. The lease left when the copy ended, after 87 s and 89 s; with a fast link, after 0.7 s.
At SIGTERM the holder took 5.4 s to stop. The range had no load.

**Cause.** The planner's `drain` goes over idle ranges only. `consider` leaves out a range that has a move under way or a learner, and the mover cancels no move for a drain. By reading, a slow disk keeps such leases too.

**Fix.** While a store is draining or slow, its mover gives up each copy whose range has another voter that takes leases, and `drain` also takes ranges that have a learner. With no such voter, the copy goes on.

**Cost.** The next holder starts the copy afresh, so a drain can set a repair back by what had been copied.

**Test.** `TestHolderThatIsDrainedLeavesACopyToTheNext` in the simulator, and `TestDrainDoesNotWaitForACopy` for the planner.
