# 203. An attempt that has yielded keeps its parts while it waits in other ranges (open)

**How it showed.** In search of [bug 80](bug-080-long-calls.md): 64 callers that each wrote 30 of 60 ranges, on nodes with a part of one core, made one commit a second. The simulator showed the same with free cores and a latency of 30 ms, and once 8 s with no commit.

**Cause.** A coordinator waits for all prepares, even after one has yielded. The others may be waiting for younger parts, whose attempts are lost and waiting too. The oldest transaction stands behind the whole chain.

**What failed.** We had the first prepare that yields cancel the others. In the simulator, 64 such callers then made 24 to 44 commits in 25 s, against 6 to 16 (16 runs each).
On the starved nodes, one run made 126 commits with a median wait of 18 s, against 82 and 83 with 43 and 34 s. But `TestWideTransactionsAtOnceTakeTurns` failed six runs of six, and in three some calls hung for its whole minute, so the change was dropped.

That was not traced. Attempts no longer learn the lowest range in which they yield, which is what makes them wait in the same one, and a cancelled prepare stays parked at its holder. A fix must see to both.

**Test.** `TestWideTransactionsOfASlowClusterNeedFewAttempts` is expected to fail. It counts all repeated attempts, and the dropped change did not make it pass.
