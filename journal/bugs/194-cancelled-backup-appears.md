# 194. A cancelled backup said that nothing was applied, and its link then appeared

**How it showed.** A proxy delayed the manifest by 4 s, and the job was cancelled meanwhile. `backup create` exited 1, and `backup list` had the link, which was sound, 6 s later. Found by an independent trial.

**Cause.** The outcome counted as unknown only if the storage had stopped answering, and not if the job had stopped waiting for it.

**Fix.** A backup that is cancelled once it may have sent its manifest ends with `outcome_unknown`, as does the cancel.

**Test.** `TestBackupThatIsCancelledWhileItsManifestIsOnItsWayHasAnUnknownOutcome`.

**Cost.** None.
