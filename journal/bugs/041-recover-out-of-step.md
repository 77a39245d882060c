# Bug 41: `recover` refused for good, as "out of step"

**Seen as** a refusal of the whole cluster although a replica of every key survived, when a survivor had missed a split and one half had moved on.
Found by review.

**Cause.** The plan could use a replica only whole.

**Fix.** Each key goes to the newest replica that has it. One that keeps only some of its keys is cut into new ranges, and its parts that reach past the cut are dropped.
A range that counted on such a replica for its majority, or that was frozen for a merge into a changed range, also goes on from its best replica, which loses nothing.
The refusal is gone.

**Cost.** Where the survivors could still have caught up with each other, the plan no longer makes the operator try that first.

**Tests.** `TestSurvivorThatMissedASplitKeepsTheKeysThatNoOtherHas`, `TestPlans`, and `TestRecoveryUnderLoadLosesOnlyWhatItAdmits`, of which 2 runs in 48 cut a replica.
