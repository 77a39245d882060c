# 2600. An export gives null for a field that an index finds

**Found by** exporting the rows of a CSV file with the column `route.eta`, beside an index on that field.

**How it shows.** `--fields route.eta:date` gave null for each such row, and no error. For a field that a value had twice it gave the first, where most programs take the last.
`scan --fields route.eta` had the opposite gap: it printed nothing for a nested field.

**Cause.** Each of the three had its own code to find a field.

**Fix.** They share the package `jsonfield`. An export of four fields costs as much as before. A scan still prefers a top-level member, as the last release did.

**Tests.** `TestAFieldIsTheOneThatAnIndexFinds` and `TestAnIndexOfAllKeysAndAScanMeanTheSameByAField`.
