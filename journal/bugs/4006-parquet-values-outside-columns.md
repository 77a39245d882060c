# 4006: Parquet imports lost what lies outside the columns

**Found** by an independent tester. Partition columns and pandas' index were dropped, 26 hours became `02:00:00`, durations lost their unit, and Spark's 0001-01-01 became 0000-12-30.

**Cause.** The reader knew only the schema. Writers keep the rest in folders' names and in the footer's notes. A time was printed as a moment, without its day.

**Fix.** Folders and a range index become columns. The notes of Arrow, pandas and Spark give each leaf its meaning. The same kind had more: pandas' periods, Polars' integers of 128 bits, Spark's intervals and its latest INT96, fastparquet's `NaT`, and maps without values. Two things have two readings, and are refused with the way on: Spark's legacy timestamps before 1900 outside UTC, and fastparquet's durations in seconds or milliseconds.

**Test.** `TestValuesThatTheFooterExplainsAreAsTheirWriterReadsThem`, `TestFoldersThatNameAColumnAddIt`, `TestAColumnInTheFoldersHasOneTypeWhoeverReadsItsFiles`, and `TestRandomTablesOfRealWritersImportAsThoseReadThem`, with the real Spark.

**Cost.** Such files give other values than before. Any folder `NAME=VALUE` in a given path adds a field.
