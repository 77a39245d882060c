# 4262. Heirs gave their handoffs up when all disks were slow

**Found by** `TestStoppingNodeHandsOffAllItsLeasesHoweverManyItHas`, which failed in 6 of 98 orders, and in none of 24 at `901ef8be`. The bug was never released.

**How it showed.** With syncs of 500 ms on all nodes, a drained node held a lease again. Ranges went through up to ten terms for one handoff.

**Cause.** Since [3100](3100-heir-waited-for-a-slow-holder.md), an heir campaigns if a request waits and the holder's vote is 100 ms late. On such disks every vote is. A campaign takes two more syncs, and any replica can win it.

**Fix.** The heir also waits for four of its own syncs.

| Runs of that scene in which | Before | With the fix | With 3100's rule off |
|---|---|---|---|
| The drained node was elected again | 42 of 60 | 5 of 60 | 0 of 20 |
| The test failed | 2 of 60 | 0 of 60 | 0 of 20 |

**Test.** `TestHeirAwaitsAVoteThatIsNoSlowerThanItsOwnDisk`.
