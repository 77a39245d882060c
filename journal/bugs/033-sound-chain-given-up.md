# Bug 33: a sound chain was given up for "lost writes"

Found by review.

**Seen as** a new chain, a gap, and the reason "the cluster has lost writes". Two URLs' links had had one end, or there were 34 URLs.

**Cause.** A range merged its records of links by their end alone, so one URL dropped the other's. And it kept 64 records for all other URLs together.

**Fix.** Records are kept by URL, chain and end. Only those older than every hold on history, and than seven days, count toward the 64.
So a range's state grows by two or three records for each URL that has its keys, and each link reads the table of holds twice more.
A holder of `6de72b7` keeps the old rule until it is upgraded.

**Tests.** `TestChainsWhoseLinksHaveOneEndKeepTheirOwnRecords`, `TestOnlyTheRecordsOfReleasedURLsAreCrowdedOut`, `TestManyURLsDoNotPassForLostWrites`.

**Two more ways,** both found by `TestEveryPromisedTimeOutlastsAnyUpkeep`. The first fix left two records of one end unjoined, so overlapping keys passed for a gap
(`TestRecordsOfOneEndCountTogetherWhateverTheirKeys`). And of two racing full backups, the later dropped the record of the earlier, which could still win
(`TestFullBackupKeepsTheRecordOfARivalThatEndsBeforeItsParent`). An independent review of the tools had suspected that one.
