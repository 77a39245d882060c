# 4293: pandas' largest timestamp became infinity

**Found** by an independent tester. `pd.Timestamp.max` and `.min` were imported as `infinity` and `-infinity`.

**Cause.** DuckDB's meaning of those numbers was applied to every writer's files.

**Fix.** It applies only where the footer names DuckDB.

**Test.** `TestOnlyDuckDBsLargestTimesAreInfinite`. `TestRandomTablesOfRealWritersImportAsThoseReadThem` has the real writers make such files.

**Cost.** An infinity of DuckDB's in a file that another program wrote is a far date.
