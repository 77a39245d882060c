# 4005: A Parquet file from DuckDB imported with wrong integers

**Found** by an independent tester. With `PARQUET_VERSION V2`, 4,999 of 5,000 random `INTEGER`s were stored as other numbers, and the import succeeded.

**Cause.** DuckDB does not wrap differences at 32 bits, so they can be 33 bits wide. The library passed that width to its unpacker for 32 bits.

**Fix.** Package `pages` adds all differences in 64 bits, and keeps the low 32. [The decision](../decisions/parquet.md#reading-pages) says why it reads the other encodings too.

**Test.** `TestDifferencesOfAnyWidthGiveTheFilesIntegers`, and `TestRandomTablesOfRealWritersImportAsThoseReadThem`, which has five real writers make random tables.

**Cost.** Rows that were imported earlier cannot be told from right ones without their files.
