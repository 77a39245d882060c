# 4243. `status` was healthy on disks that had gone back to before a link

**Found by** an independent tester.

**How it showed.** All disks were put back beside a scheduled backup whose last link had a later write. Reads gave the old value, and `status` was healthy. Only the next backup, up to `--every` later, would have noticed.

**Cause.** `status` asked whether the storage has the links that the cluster knows, and never the reverse.

**Fix.** It now takes the storage's last link, if the cluster has no record of it, and holds that link's log positions against where the stores' runs ended, as a feed's cursor is judged.
If they show a loss, that is a problem, which names the time to restore. It ends with the next backup, whose new chain gives the loss as its reason. A missing record alone would not do: a power cut between publishing a link and recording it leaves the same.

**Cost.** No further request. Storage that does not answer leaves the note that it did before.

**Left.** The cluster serves meanwhile. To hold it back, each start after a stop of all nodes would have to read the cluster's tables, ask every URL with a time limit, and keep users' keys unserved until then, as a fence does for writes.
On a finding it would need a stored refusal, an order that lifts it, and a pause of the schedule, whose next backup now ends the problem unasked. That is a new state of the cluster and a new command, so it was not built as a bug fix.
Disks from before the URL's first backup know of no chain to ask about.

**Tests.** `TestStatusTellsOfDisksThatWentBackToBeforeALink`, `TestPowerCutDuringABackupPassesForNoLoss`. `TestDisksThatWentBackToBeforeALinkServeNoOldRows` is expected to fail.
