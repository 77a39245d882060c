# 290. A loop took one more step after a write had failed

**How it showed.** Found by the simulator: seed 1083224 panicked once, on a nil replica, just as its node's disk went away.

**Cause,** from the stack and by reading. A replica's state moves on before its batch is committed, and its Raft group follows afterwards. A commit that fails stops the store between the two.
The loop looked for that only between pairs of steps, so it handled more events, and one met a follower that the descriptor no longer had. Where damage is the cause, a node that should heal could have ended.

**Fix.** Each step first looks whether the store has stopped.

**Cost.** One look at a context for each step.

**Test.** `TestLoopHandlesNoEventsAfterTheStepThatStoppedItsStore`.
