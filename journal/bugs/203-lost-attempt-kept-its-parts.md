# 203. An attempt that had yielded kept its parts while it waited in other ranges

**How it showed.** In search of [bug 80](080-long-calls.md): 64 callers that each wrote 30 of 60 ranges, on nodes with a part of one core, made one commit a second. The simulator showed the same with free cores and a latency of 30 ms, and once 17 s with no commit.

**Cause.** A coordinator waited for all prepares, even after one had yielded. The others could be waiting for younger parts, whose attempts were lost and waiting too. The oldest transaction stood behind the whole chain.

**What failed first.** We had the first prepare that yields cancel the others, and `TestWideTransactionsAtOnceTakeTurns` hung. Built again, that change left 54 to 60 of 60 calls unfinished after 20 s. It met three older faults in the holder, which we mended and then put back one at a time:

| Fault | The 60 calls took |
|---|---|
| None | 1.5 s |
| An abort that came during its prepare's evaluation found no part, and the part was then made. It stayed until it was barred. This was the hang | 2 s, 9 s, over 20 s |
| Between transactions of one age, waiters went by their lock owner and parts by the attempt's random nonce, so each could give way to the other. All 60 begin in the same instant | 3.1 to 3.7 s |
| An abort did not wake its prepare, which kept younger parts off its keys for up to a second | 1.5 s |

Even so it made eight times the attempts, since a cancelled prepare does not tell the lowest range in which its attempt yields.

**Fix.** At the first prepare that yields or conflicts, the coordinator aborts the other parts, and still hears every vote. Such an attempt can never reach its decision, so X2 is untouched.
An abort wakes its prepare, which looks for one again just before it proposes. It then answers `recalled`, and that does not count as the range in which it gave way. A failed condition beside such an answer is not reported, since a failure that comes first may have gone unheard.
An attempt names its owner, which breaks ties as it does at a lock.

**Siblings.** An attempt whose caller had gone went on waiting for its votes, with its parts, and such a commit kept its turn in the queue. Both now end at the caller's word or deadline.
A small transaction's first try is not cancelled, so it may take a second to hear the word. A commit that read early keeps its turn, since later runs build on it.

**Result.**

| 64 callers | Before | After |
|---|---|---|
| Simulator, 30 ms, 15 of 20 ranges: commits in 10 s | 3, 3 | 34 to 43 |
| The same, 30 of 60 ranges, 25 s | 3, 8 | 84 to 87 |
| Its longest time with no commit | 17 s, 4.6 s | 0.9 s |
| Three real nodes on one core beside three busy loops, 30 of 60 ranges, 25 s | 56, 62 | 106, 90 |

Each commit still takes over 20 attempts, which [bug 80](080-long-calls.md) keeps open.

**Cost.** A lost attempt sends one more request for each part, which adds no log entry. A part's record has nine more bytes. An abort that finds no part passes over the range's waiting calls.
Nodes of the last release break ties by the nonce, so during an upgrade two transactions of the very same age may wait for the timer.

**Tests.** `TestWideTransactionsOfASlowClusterKeepCommitting`, `coordinate/recall_test.go`, and in `store`: `TestTransactionsOfOneAgeDoNotBothGiveWay`, `TestAbortEndsTheWaitOfItsPrepare`, `TestAbortDuringItsPreparesEvaluationLeavesNoPart`, `TestDepartedCallerLeavesTheCommitQueue`.
