# Bug 116: an old disk took over stale rows in a merge

**Seen as** two acknowledged writes that were gone whenever one node held the lease, with a healthy status. Its disk had been copied during an earlier merge of the same
ranges, which was given up. Found by an independent trial of the core.

**Cause and fix** are those of [bug 113](113-old-disk-meets-merge.md): the freeze must be for this very merge. `recover` had no check at all, and now ends its replay
of a log before such a merge.

**Tests.** `TestOldDiskAbsorbsNoStaleRows`, `TestReplayStopsAtAMergeWhoseFreezeIsForgotten`.
