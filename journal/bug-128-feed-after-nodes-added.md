# Bug 128: a feed resumed from a lost history once two stores were new or silent

Found by an independent tester of the fix of bug 38.

**Seen as.** All disks were put back. Then two nodes were added, or one was wiped and another stopped. A position from the lost history resumed with no error.

**Cause.** Any store that did not say "down" counted as one that may have served, even if its node did not exist yet. And a doubt that silent stores left counted as a pass.

**Fix.** Nodes that were added since are left out. A wiped node still counts, as does a gap in the nodes' numbers, since the store that is gone may have served:
so a sound position is not refused after its servers were replaced. If some store was down and the silent ones would decide, a follower waits and a bounded read fails with `unavailable`.

**Cost.** That wait also meets a sound position, until the silent nodes are started or replaced. A position that is rounded down to a millisecond is not checked.

**Limit.** With two of the stores of that time wiped or removed, or with no store that says "down", the witnesses are too few, and the position passes.
That is a known issue: `TestFeedIsToldThatAllDisksWerePutBackThoughTwoWereWipedSince` is expected to fail.

**Test.** `TestAPositionIsJudgedByTheStoresThatMayHaveServed`.
