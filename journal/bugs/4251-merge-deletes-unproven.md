# 4251: The weekly merge deleted the only sound way to a time

**Found** by an independent tester. One byte of a full backup changed unnoticed. A time was still restored through a merged link, until the schedule deleted that as outdated.

**Cause.** `DropOutdated` spared only known damage. The deletion after a join had the same gap: it took a merged link that the join cuts through, and read back only the joined link.

**Fix.** Both read back every link that the merged link stands in for. If that fails, it stays, the damage is noted and the compaction fails with `damaged`.

**Test.** `TestOutdatedMergedLinkStaysIfItsOriginalsDoNotReadBack` and `TestMergedLinkThatAJoinCutsThroughStaysIfItsOriginalsDoNotReadBack`.

**Cost.** Each such deletion reads the full backup and the links up to the merged link's end, about once a week, at the pace of merges.
