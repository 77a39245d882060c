# Bug 91: the console showed stale health, wrong labels, and damaged chains as sound

Found by review.

| Seen as | Cause | Fix |
|---|---|---|
| A held import called a dry run | A row was deleted before it was read | It is read first, and an unfinished job beyond the page is looked up |
| "Healthy" minutes into an outage, in a tab whose node hung | The reload never returned | After 20 s the page fades and says so, by CSS alone |
| A damaged chain "restorable to any moment" | The console read the URL without what the cluster knows | It uses the same record as `status` |
| An import drawn as committed, though no restore gives its rows | Timelines went by the jobs | They go by the chain's own statuses, and count those from before a base |
| Other times and rows than `backup imports`, which called a refused restore an import | The page went by the jobs, and an abort made an entry of no kind | It reads the import status table through the code that backups use. A restore names its kind before it aborts |
| "There is no backup" after `backup release` | The cluster only forgets the URL | Both say that it keeps none up to date |
| A bound that is not UTF-8 altered by the form | Browsers replace such bytes | Such bounds are quoted |

An empty import is still missing from `backup imports`, which lists those that began to stage rows. The fixes cost nothing.

**Tests.** `TestConsoleCallsDamagedWhatStatusDoes`, `TestConsoleAndBackupAgreeOnImports`, `TestOnlyDryRunsAreCalledSo`, `TestAnyBoundSurvivesTheForm`, and the end of `TestAnOperatorLooksAround`.
