# Bug 35: any cluster could expire another's chain

Found by review.

**Cause.** Backups and compactions checked the URL's owner, and expiries did not.

**Fix.** They do, previews too. `--cluster-gone` is for the URL of a cluster that no longer exists.

**Test.** `TestOnlyItsOwnClusterExpiresABackupUnlessThatIsGone`.
