# 402. A mended block stayed in the log's side file

**How it showed.** A node mended a bad block of an import's table, and `status` turned healthy. At its next start it found its log damaged and gave its whole store up. Another node had lost its disk meanwhile, so 52 ranges had no majority.

**Cause.** The table is a hard link to a side file of the log. Mending replaced the engine's link alone, and a start refused any bad side file, needed or not.

**Fix.** Damage is over only once the side files have been read again, the log is cut past the bad ones, and the engine's manifest is saved.
A start accepts a bad side file whose entry the engine has applied, and cuts it too. That covers a restart before or during the mend.

**Limits.** The cut takes all older segments, so followers that lag may need copies. An entry that is still to apply costs the store (see 460 and 461).
A start does not look for the engine's link to a bad side file: a read or the scrubber finds it, as any other bad block.

**Tests.** `TestMendedImportDoesNotCostTheStoreAtTheNextStart`, `TestDamagedImportIsMendedAfterARestart`, `TestSpoiledSideFileIsCutThoughAFollowerWantsIt`.
