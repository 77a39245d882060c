# Bug 1347: a stalled standby said that it was healthy, for a quarter of its age

**Seen as** a standby that stood still with no problem in `status`, and a promotion that got no answer, once one of its backup's two servers was down. Found by the tester of jobs.

**Cause.** A job's patience grew with its age without limit, and a standby's job never ends. Three layers each spent that patience in turn. A failure that was still being retried was shown nowhere.

**Fix.** Patience ends at 15 minutes, and only the outermost layer spends it. A standby gives each try 10 s, since the next goes on from its checkpoint. The job manager
[watches every job](../decisions/jobs.md#jobs-that-stand-still), and names one that keeps failing or shows no progress.

**Cost.** A job that has run for over an hour fails after an outage of 15 minutes.

**Tests.** `TestStandbyThatCannotReadObjectsSaysSoAndRefusesItsPromotion`, `TestEveryJobEndsOrIsNamedWheneverItsStorageFails`, `TestPatienceHasACapThatPartsCanOnlyLower`.
