# 4091. Planted bugs were missed by chance

**Found by** runs of CI, once each.

| Planted bug | Why its test could pass | Its test now |
|---|---|---|
| X10, a run after a conflict takes no locks | By reading: a replay locks the keys too, so the bug showed only if that run also lost | `TestRunAfterAConflictLocksWhatItReads` has no replays, and gives each run a rival. It caught the bug in 50 runs of 50 |
| I3, a reader that is behind a commit fills the cache | By reading: a merge could take the released run before the next read | `TestViewPassesOverNoRunWhoseReleaseHasBegun` pins its views first. 30 of 30 |
| N5, a recovered range shows rows that went back while their index serves | In four seeds of eight, the index had ended before the range served | `TestChangedRangeAwaitsOnlyTheIndexesOverItsRows` needs no cluster |

A fourth, X8 of a counter that is nearly full, was then missed once in four runs. So all planted bugs whose tests start clusters on simulated time now run on the runtime of `test/replay`, as the simulator's did. Those of the engine and the stores still run in any order.

The earlier tests stay as they were. Other planted bugs that a scene of the simulator catches may also depend on its order. That is the same on every machine, but not for every commit.
