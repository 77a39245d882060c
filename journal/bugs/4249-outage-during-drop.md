# 4249: An outage during the weekly merge left a sound backup damaged

**Found** by an independent tester. The storage went down after an outdated merged link's objects were deleted, and before its manifest was. Every `verify` then failed for a week.

**Cause.** The objects went first, as for manifests that readers ignore, but readers still went by this one. And only a job that had itself merged went on to delete, so the retry did not finish.

**Fix.** The manifest is copied under `outdated/` and deleted. The objects follow, and then the copy. Deleting the manifest without a copy would have left the objects for as long as the chain lasts. Every compaction finishes what such copies name, and each of a merging schedule's looks for outdated merged links.

**Test.** `TestDropThatStopsAtAnyWriteLeavesASoundBackupAndIsFinishedByTheNext` and `TestScheduleDeletesOutdatedMergesThatAFailedJobHasLeft`.

**Cost.** One more listing for each compaction. Earlier releases ignore the copy, so the format keeps its version.
