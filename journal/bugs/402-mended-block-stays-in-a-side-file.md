# 402. A mended block stayed in the log's side file

**How it showed.** A node mended a bad block of an import's table, and `status` turned healthy. At its next start it found its log damaged and gave its whole store up. Another node had lost its disk meanwhile, so 52 ranges had no majority.

**Cause.** The table is a hard link to a side file of the log. Mending replaced the engine's link alone, and a start refused any bad side file, needed or not.

**Fix.** The log is cut past a bad side file. See [the decision](../decisions/bad-blocks.md#damage-in-the-log).

**Tests.** `TestMendedImportDoesNotCostTheStoreAtTheNextStart`, `TestDamagedImportIsMendedAfterARestart`, `TestSpoiledSideFileIsCutThoughAFollowerWantsIt`.
