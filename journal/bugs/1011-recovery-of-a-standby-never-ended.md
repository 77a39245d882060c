# 1011. The recovery of a standby, or of a promoted one, never ended

**How it showed.** One of a standby's five nodes was away during the promotion. Then two others were lost, and `recover` went on from it, with either choice.
No node served again, not even the ranges that had lost nothing. Each try of the recovery failed with `read_only`. `recover --whole` of a standby that was still following did not end either.

**Cause.** The survivor's replicas were still a standby's, and so refused the recovery's writes. No job would have promoted them again.
The whole time could be wrong too: such a range's floor follows its own clock, and may be later than the versions that it has.

**Fix.** Surveys say how far each replica, and each store's policy, has seen the standby come. If any has seen its end, `apply` ends it in the ranges that it changes (S9).
The whole time is no later than their complete time. A job whose record went back ends when it finds the promotion in the policy. `--whole` is refused while some range remains a standby's.

**Limit.** A loss in the midst of the promotion, before the policy records it, can leave a standby that has stopped. Restore the backup then.

**Tests.** `TestSurvivorThatMissedAPromotionTakesWrites`, `TestStandbyIsRefusedAWholeRecovery`.
