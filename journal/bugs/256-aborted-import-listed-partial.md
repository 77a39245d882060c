# 256. A backup right after `recover` listed an aborted import as `partial`

**How it showed.** Found by an independent trial of [bug 241](241-revived-decision-reported.md), in two runs of two. The job also said that it had committed, though the same URL listed the abort. No row came back. With the first backup 20 s later, it was aborted.

**Cause.** Only the job's owner asked the backups about a decision. A backup that came first judged without them, and that stood.

**Fix.** Whoever finds a decision that another has made asks them, if history may have been lost since: the owner, a backup or a mender. Siblings, found by reading:

| Case | Was | Now |
|---|---|---|
| All disks are put back, and a backup of other keys comes first | It listed the import as committed | It is aborted |
| A backup cannot be read, and no range shows the rows | The commit went on, and **an aborted import's rows came back**; after `recover`, it could be `partial` | It waits until the URL is readable or released. It cannot be taken back unasked, since its earlier owner may still be carrying it out |
| Below version 4, a backup lists the abort | The commit went on | It waits for the upgrade, since older holders answer no inquiry |
| A mender stops between recalling a commit and releasing its job | The job stayed `held`, with its rows showing | Each holder that shows an import also looks at its job, once |

**Cost.** If a node restarts between a decision and the first range's hearing of it, while a backup URL is down, the import's keys and all backups may wait for that URL. The job's error says so.
Each link reads each unfinished job's entry.

**Limit.** Below version 4, an abort that no backup lists is not doubted, and an owner of the last release asks nobody.

**Tests.** `TestBackupRightAfterARecoveryKeepsAListedAbort`, `TestBackupRightAfterAllDisksWerePutBackKeepsAListedAbort`, `TestRevivedDecisionWaitsForABackupThatCannotBeRead`,
`TestHeldJobOfACommittedImportEndsByItself`.
