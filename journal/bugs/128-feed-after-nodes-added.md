# Bug 128: a feed resumed from a lost history once two stores were new or silent

Found by an independent trial of the fix of bug 38.

**Seen as.** All disks were put back. Then two nodes were added, or one was wiped and another stopped. A position from the lost history resumed with no error.

**Cause.** Any store that did not say "down" counted as one that may have served, even if its node did not exist yet. And a doubt that silent stores left counted as a pass.

**Fix.** Nodes that were added since are left out. A wiped node still counts, as does a gap in the nodes' numbers, since the store that is gone may have served:
so a sound position is not refused after its servers were replaced. If some store was down and the silent ones would decide, a follower waits and a bounded read fails with `unavailable`.

That left too few witnesses once two stores of that time were wiped or removed. So each store now copies its outages to the cluster's own tables as it starts, and a feed
that finds no store which was up asks those. Two that were down then suffice: a range that was put back and not recovered (F2) has restarted a majority of its replicas.

**Cost.** The wait also meets a sound position, until the silent nodes are started or replaced. One write for each start. In a cluster of four or more, a sound position is refused
if two nodes were down at its time and all the others have since been replaced.

**Tests.** `TestAPositionIsJudgedByTheStoresThatMayHaveServed`, `TestFeedIsToldThatAllDisksWerePutBackThoughAllWereWipedSince`.
