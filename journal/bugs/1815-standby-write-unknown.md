# 1815. A write to a standby ended as `outcome_unknown`, which could not be asked about

**Found by** the tester who held clients' records against the promises.

**How it showed.** The holder died under a `Put`. The error said to ask for the status, which the standby refused too.

**Cause.** After a lost answer, a client bars its earlier copies before it reports a refusal. A standby refused every bar.

**Fix.** A standby takes the bar of a caller that has sent the commit there. It does so whatever the primary made of the ID, which the tester of the fix found missing. It still answers no other question about outcomes.

**Not chosen.** Taking the refusal of the bar for proof. A copy that arrived after a promotion would still commit.

**Test.** `TestWriteToAStandbyIsRefusedThoughItsHolderDiesUnderIt`, `TestRepeatOfThePrimarysCommitIsRefusedThoughTheStandbysHolderDies`.

**Cost.** A new field in requests, which an older node ignores.
