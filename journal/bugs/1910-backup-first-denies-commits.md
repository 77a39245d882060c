# 1910. After a backup, a restore of lost history denied its commits again

**Found by** a tester of the operator's tools.

**How it showed.** A disk went back to a copy from just before a link. A backup ran, and a prefix was then restored as of that link. A generated ID read `aborted`, though its row was live.

**Cause.** [1745](1745-own-restore-denied-its-commits.md) took any tip in the cluster's record of a URL for a memory of that link. But a new chain copies the earlier chains' tips from the storage.

**Fix.** Only the link that the cluster has itself published counts. It speaks for an earlier chain if each full backup in between had ranges vouch for the chain before, and found no loss (B10).

**Cost.** A restore from before a loss counts as foreign, even if its time lies before the copy.

**Test.** `TestRestoreOfLostHistoryDeniesNoCommitThoughABackupCameFirst`.
