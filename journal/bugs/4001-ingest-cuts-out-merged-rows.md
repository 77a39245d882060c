# Bug 4001: an ingested table erased rows of a committed import

**Found by** an independent tester, in release `901ef8be`.

**Seen as** folders of 2,000 committed rows that were empty after their purges had been held and aborted. No command gave an error, and nothing crashed.
It took a read of the disk of 10 ms or more at the moment when the engine merged that import's run.

**Cause.** `DB.Ingest` looked for the lowest run with no entry in the table's span, and later replaced that span of the run. A comment said that the answer stays true
"since entries only move down". Separate runs made that false: they lie beneath the lowest level, and a merge moves a released one up into it. If that merge ended between
the look and the edit, the edit cut out the import's rows.

**Fix.** Each edit that was planned on an earlier tree compares, under its lock, the slices that its plan read with the present ones.
See [the decision](../decisions/separate-runs.md#an-edit-of-the-tree-checks-what-its-plan-read). That also closed two smaller holes: imports that came at once could take more than eight separate runs,
and so could one import whose run was being released.

**Tests.** `TestAnIngestKeepsWhatAMergeHasMovedUpSinceItsPlan` and the others in `lsm/edit_test.go`. `TestConcurrentHistoriesMatchTheirModels` fails for 18 of 40 seeds
without the fix, and passed 300 with it.

**Cost.** A few binary searches for each run in an edit, and a second look for an ingest that was overtaken. No format changes.
