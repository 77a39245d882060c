# 1180. A standby stopped for good after seven crashes

**How it showed.** The standby's drill with kills never ended, but only on busy machines. Its stacks showed it waiting for the job to get a node.

**Cause.** The guard against [a job that ends its nodes](048-poison-job.md) parks a standby once it has outlived seven owners, unless one of them lasted a minute.
The drill kills the owner every 24 s. Its 130 s have five or six such kills, but a primary that is behind takes longer. The standby had applied links under each owner, and still stood until `job cancel` or a promotion.

**Fix.** An owner that has applied a stretch, or has found none to apply, clears the count. A link that ends each node still parks the job, since no owner gets past it. The drill now fails at once if the job is parked.

**Left as it was.** Imports, backups and restores still fail after five such crashes. They work on many parts at once, so progress on one does not show that another is harmless.

**Wrong guess.** Three runs were stopped without their stacks, and we took them for slow from their CPU time.

**Test.** `TestStandbyGoesOnThoughItsNodesKeepCrashing`. The drill's own job was not looked at before its nodes ended: that it was parked follows from the stacks, the count of kills and this test.
