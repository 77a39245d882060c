# 3000. Some ranges' slow followers stopped all of a node's commits

**How it showed.** On twelve servers, sound nodes with a fifth of their cores idle cut their credit for commits to a 64th of a call, and left it there for 15 to 30 s. One node's commits fell from 8,000 a second to 350.

**Cause.** Some of their ranges waited for followers with a stalled disk or a slow link. No cut made those commits quicker, so the cuts went on. A node learns a longer time only with at most 16 commits pending, and the stuck ones were more.

**Fix.** While a node has idle cores and its batches are on time, commits of over 60 ms leave each sender 32 calls. The bound is small, since a queue at the disk also leaves cores idle.

**Test.** `TestCommitsThatWaitElsewhereLeaveSomeCredit`.
