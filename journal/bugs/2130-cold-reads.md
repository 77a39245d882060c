# 2130. Cold reads were slower than their disk

**Found by** a run with the tables kept out of the page cache, on slowed and capped disks.

**How it showed.** Blocks over 16 KiB halved the top rate on a disk of 1 ms. A get took 1.6 reads after a restore, and up to 13 after a restart. At a disk's cap, even a handle's cached rows took seconds.

**Cause.** Such blocks were refused before their transfer had started. The cache was divided only at a start, and filled a page at a time. A wait for the disk counted as load, and so cut credit.

**Fix.** See [reads that miss every cache](../decisions/cold-reads.md).

**Tests.** `TestABriefReadStartsTheDiskWhateverTheBlocksSize`, `TestJoiningSmallBlocksDoesNotStretchThem`, `TestTheCacheIsDividedAgainAsTheStoreGrows`,
`TestARestartedNodeTakesLeasesOnceItHasReadItsIndexes`, `TestADiskAtItsCapDelaysNoCachedRow`.
