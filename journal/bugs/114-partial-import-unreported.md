# Bug 114: after `recover`, an import showed in part and nothing said so

**Seen as** 300 of 400 rows, with no job, and `committed` in `backup imports`, when the survivor of the cluster's own tables had missed the whole import.
Found by an independent trial of the backups, aimed at the fixes of bugs 31 and 38.

**Cause.** The mender looked only at the status table's entries, and at undecided imports. Here there were neither.

**Fix.** A holder checks once that the table has each import that its ranges show. If not, the entry is rebuilt from the ranges. Its span is the keys that they cover, and the
recovered neighbours that those keys touch, since the import may have gone on there. If any of these lacks it, a failed job stands in for the lost one. `backup imports` also has a `lost` line
for a commit that a later chain does not list at all.

**Cost.** One read for each import, on each node that holds a range of it. An import that ended exactly at a recovered range's edge is reported though it is whole.

**Tests.** `TestImportThatTheClustersOwnTablesLostIsReportedIfItMayBeInPart`, `TestImportThatEveryRangeLostIsListedAsLost`.
