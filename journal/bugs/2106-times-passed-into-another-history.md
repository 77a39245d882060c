# 2106. Times passed from a lost or replaced history into the new one

**Seen as** a commit on lost reads when the clocks went back with all disks, a snapshot that showed half of a commit, and feeds from a bare time that skipped or kept lost writes, in the cluster and in its backup.

**Cause.** A holder guessed a time's history from its value. K16 and 1741 tell of those guesses.

**Fix.** A time goes with the ID of its run, and one without must lie in the present run: see [stamps](../decisions/stamps.md).

**Tests.** `TestTransactionCommitsOnNoLostReadThoughTheClocksWentBackToo`, `TestSnapshotsReadOnInNoOtherRunThoughTheClocksWentBackToo`, `TestReadsAsOfOneTimeAgreeAcrossDisksThatArePutBack`,
`TestBareTimeFromMomentsAfterACopyOfRunningDisksIsRefused`, `TestEarlierLibrarysFeedIsRefusedATimeThatWasPutBack`, `TestBackupOfAPromotedStandbyTakesNoLaterTimeOfTheOldPrimary`,
`TestHTTPGoesOnFromAStampOnlyInItsRunAndCluster`, `TestRouterChecksAStampInPlaceOfAnOldHolder`.
