# Bug 1350: a backup never ended if its storage filled just after its manifest

**Seen as** a job that ran for ever with no error, could not be cancelled, and left `status` healthy. Found by the tester of jobs.

**Cause.** The link had taken effect, so the job could only succeed, and for that it had to write its head marker. Its failures went only to the log.

**Fix.** The manager shows the failures of any job that it repeats. After 30 s of them it lets a backup end with `outcome_unknown`, and the cluster keeps the history that the next link needs.
An import cannot be left so, since its rows must be shown or cleared. It stays named until it can finish.

**Not built.** Success without the marker: the loss of that manifest could then go unseen.

**Cost.** None for a job that succeeds.

**Test.** `TestBackupEndsIfItsStorageFillsJustAfterItsManifest`.
