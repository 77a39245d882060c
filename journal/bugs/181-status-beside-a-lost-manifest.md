# 181. `status` stayed healthy after a backup had failed on a lost manifest

**How it showed.** With the first or a middle manifest of a chain removed, `backup create` failed with `damaged`, and `status` still called the backup good. Found by an independent trial.

**Cause.** `status` reads only each chain's last manifest, and otherwise goes by the damage that backups record. They recorded that of objects, but not of manifests.

**Fix.** A backup that stops at a damaged chain records that too. Reading every manifest for each `status` would cost up to 170 requests a URL, so the manual now says which damage `status` finds by itself.

**Test.** `TestLostEarlierManifestIsAProblemOnceABackupHasMetIt`.

**Cost.** After the file is put back, `status` stays unhealthy until the next backup.
