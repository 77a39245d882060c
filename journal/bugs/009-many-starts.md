# Bug 9: an old disk passed after 256 starts

**Seen as** a lost write after 300 starts with no network. Found by review.

**Cause.** The lineage kept 256 runs, and a peer that knew an earlier one compared only positions, which the starts had raised.

**Fix.** The lineage keeps every run since the last that all peers checked. Safety no longer rests on it: see [the new R6](../decisions/vouching.md). A holder's vouching also names
what the follower has acknowledged, and a follower with less is old.

**Cost.** About 15 bytes for each start that reaches no peer, in one note and in the first heartbeats.

**Tests.** `TestOldDiskIsFoundAfterManyStarts`, `TestLineageIsBoundedOnceChecked`.
