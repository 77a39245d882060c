# 2020. `recover apply` advises a standby to revert or restore

**Found by** an earlier look at a standby's recovery, of which no record says more.

**How it showed.** The plan says that `waybill revert` can go back to a whole state, though it refuses `--whole` because a standby cannot be reverted. By reading, it also says to restore a range with no replica left.

**Cause.** `Plan.Advice` and `printPlan` do not ask whether the cluster is a standby.

**Fix.** Both ask now. A standby gets no advice to revert or restore.

**Test.** `TestPlanAdvisesNoRevertOfAStandby` failed before the fix. No test covers the line for an empty range.

**Cost.** None.
