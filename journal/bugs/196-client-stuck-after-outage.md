# 196. A busy client with deadlines served nothing after an outage

**How it showed.** Found by an independent trial. One handle started 20,000 calls a second with deadlines of 1 or 3 s, and the nodes were paused for 4 s.
In three runs of nine, all its calls then failed for 12 s or for as long as the load lasted, while other processes were served. On simulated time it happens every time,
at 500 calls a second, if the range keeps its holder, so that no news ends the search.

**Cause.** Once an outage has outlasted the deadline, the call that has waited longest is always about to give up, and turns went to that one.
- The search for a holder began a new pause with each searcher, and none lived to its end.
- So did the trickle of an empty retry budget, which therefore let nobody through.
- The 16 places from which `Now` asks the ranges went to calls that left before the answer. The places for lookups had the same order, though the fetch of all routes usually ends that wait.

**Fix.** All of these wait in a `pace.Queue`. It keeps their order until a caller gives up during its turn, and then gives a round of turns to the newest.
The pause belongs to the search, and the trickle's time to the budget, so that calls with less time than either are served too.

**Tried.** Giving only one turn to the newest let an overloaded `Now` serve 45% of what its places could, since the others were still wasted. With a round it serves about 70%.

**Cost.** While callers give up in a queue, the oldest get only one turn in two, or one in each round where there are several places. A node's places for forwarded reads and for status follow the same rule.

**Tests.** `TestCallsWithDeadlinesAreServedAfterALongerOutage`, `TestCallsWithDeadlinesLearnTheTimeAfterALongerOutage` and `TestTrickleGoesOnThoughNoCallerStaysForAWholeStep` fail without the fix.
The trial's script recovered in all of eight runs.
