# 1811. A job that hung without an error kept its node for ever

**Found by** a reading, and then staged.

**How it showed.** `status` named the job, but no other node took it, and a cancel was never carried out.

**Cause.** The manager passed a job on only when its runner had returned a failure. The claim was renewed for as long as the node lived.

**Fix.** The manager gives up the claim after five minutes with neither progress nor a failure, without waiting for the runner. Each further owner gets twice as long. The old owner is fenced, as after a pause.

**Not chosen.** A fixed limit, with which a throttled task could never end.

**Test.** `TestJobLeavesAnOwnerOnWhichItHangs`, `TestLongStepEndsHoweverOftenItsJobIsPassedOn`.

**Cost.** A step that is silent for over five minutes is done about twice. The job's record has a new field, which an older node ignores.
