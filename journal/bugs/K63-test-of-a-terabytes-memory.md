# K63. The test of a terabyte's memory counted only the lowest level's indexes

**Found by** a reading of the [changed tests](test-changes.md). Its first form had failed at 6 GB.

**Cause.** That form counted the lowest level's filters, which take 11.3 GB a terabyte beside 2.9 GB of indexes. Gets and scans do not read them, so it was wrong.

**Fix.** `TestATerabyteOfTablesNeedsUnderSixGigabytesOfMemory` has the 6 GB again. It adds the indexes and filters of tiers that are as large as they get, and finds 4.6 GB. The limit on the lowest level stays.

**Limit.** It gives all tiers the largest blocks, where the small ones have smaller blocks and so larger indexes. The [model of a whole store](../../internal/storage/lsm/FORMAT.md#a-node-of-1-tb) needs 7.5 GB to meet all its targets.
