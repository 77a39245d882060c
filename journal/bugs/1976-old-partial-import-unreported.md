# 1976. After `recover`, an import from before the history stayed in part, and was listed as committed

**Found by** the tester of the operator's tools.

**How it showed.** The cluster's tables went on from a survivor that had been down for longer than `history`. An import of that time kept 10 of its 12 rows. `job show` knew nothing of it, though `recover apply` had named it as one to check.

**Cause.** The check that finds imports which the tables have lost looked only at those within a range's history.

**Fix.** It looks at all that a range still knows.

**Test.** `TestImportThatTheClustersOwnTablesLostIsReportedIfItMayBeInPart`, in its case beyond the history.

**Cost.** A node reads the entries of a day's imports once after each start.

**A lead that is left.** Ranges forget an import after a day. On stores that a patched build had aged, a committed import that only the stale survivor knew, as held, ended `cancelled`. That was not shown on the unchanged program.

A test that tried to make the range forget, by later imports and collections, ran out of time and was dropped. The lead is neither shown nor ruled out.
