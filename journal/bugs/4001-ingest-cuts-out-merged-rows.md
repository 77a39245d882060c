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

## Other ways in

Every table goes through `IngestTable`. `TestNoKindOfTableErasesAnImportThatIsMergedMeanwhile` merges the import's run during each of an ingest's reads in turn. Without the fix it loses the rows
under a restore's sheets and under an index's entries too. On real nodes of `901ef8be` neither did: seven runs with 60 to 138 restores over rows that another import had deleted, and two with about 145 imports
whose entries overlapped. For entries the holder seems to prevent it, since it sees the committed ones as live and sends the block to a separate run. Why the restores missed was not found.

## What becomes of a harmed store

Four clusters were harmed with `901ef8be`: one of one node, and three of three, in which every node's reads were slow. Each lost 2,000 rows in each of a few folders.

| Tried | Result |
|---|---|
| `status` | Healthy, until replicas are compared |
| `range check` | Finds every range whose replicas differ. It finds nothing on one node |
| `range check --repair` | Goes by the majority. In two of the three clusters, two replicas had lost the same folder, and the repair replaced the only one that still had it. In two, some range had three different replicas, which it leaves alone |
| A link or full backup made afterwards | Has what the holder has, and `backup verify` calls it intact |
| A chain that already had the rows | Keeps them as of the times of its earlier links. But an abort's clear has the next link introduce a span that the holder finds nearly empty, so later times may lack them, even if the cluster has them again |
| A restore | Gives what the backup has for that time, with no warning. As of the import's timestamp, from a link made before the loss, it gives all rows |
| `fingerprint --as-of T` against `backup fingerprint --as-of T` | Differ if the holder is harmed. `count --as-of T` is short too |
| `backup diff --since T` | Lists the keys that a later link has dropped, whose `backup history` has no deletion |
| Importing the files again with `--on-existing skip`, while replicas still differ | Wrong: the holder skips rows that it has, and a harmed follower stays without them |
| Restoring keys where no majority agrees | Does not end the finding, since the check compares history too |

These steps left all three nodes with the right fingerprint and no difference, in both clusters on which they were tried in this order. Steps 3 and 4 also mended the lone node, from the files.

1. Upgrade, and run `range check`. Be sure of a source for the rows, and then run `range check --repair`.
2. If no majority agrees, start one node on an empty directory, wait until it has its replicas, and repair again.
3. Bring back what is still missing: `restore --as-of T --prefix P --replace-span`, or the import's files with `--on-existing skip`.
4. Make a full backup.
