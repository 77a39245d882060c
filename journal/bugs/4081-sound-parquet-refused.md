# 4081: Sound Parquet files were refused

**Found** by an independent tester. A page of only nulls from Spark, DuckDB's unsigned differences and a footer that counts no rows were called damaged. During an upgrade, the same import passed or failed by which node read it.

**Cause.** The library decompressed zero bytes and wanted a signed first value, and the count was compared without exception. Nothing asked for the cluster's version before a node read Parquet.

**Fix.** Package `pages` reads all three, and also columns whose stated sizes are too small. Nodes read Parquet only from protocol 8 on, which they check by the name when they take an import and by the content when they read. A client sets `same_parquet`, so that an earlier node refuses it too. An earlier client is refused if it reads some Parquet itself beside URLs.

**Test.** `TestTheHabitsOfWritersAreNoDamage`, `TestNoNodeReadsParquetBesideOneOfAnEarlierRelease` and `TestNoNodeReadsParquetBesideACallerThatReadsSomeByEarlierRules`.

**Cost.** Until an upgrade is finished, Parquet must come as local files. An earlier client that asks an earlier node is still served or refused by chance, but never by both rules.
