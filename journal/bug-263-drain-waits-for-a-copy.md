# 263. A drain waits for the copy of a range (open)

**How it showed.** Found by an independent tester. A range of 100 MB was being rebuilt over a link of 1 MB/s when its holder was drained. The lease left when the copy ended, after 87 s and 89 s; with a fast link, after 0.7 s.
At SIGTERM the holder took 5.4 s to stop. The range had no load.

**Cause.** The planner's `drain` goes over idle ranges only. `consider` leaves out a range that has a move under way or a learner, and the mover cancels no move for a drain. By reading, a slow disk keeps such leases too.

**Why it is open.** It is only a delay, and no fix has been tried. One idea: the mover cancels the replica moves that began before its store was draining or slow, and `drain` also takes held ranges that have a learner.
A repair must then still finish when no other voter can take the lease, and each new holder starts the copy afresh (bug 13).

**Test.** `TestDrainDoesNotWaitForACopy`, expected to fail. It covers the planner's half, not the mover's.
