# 76. A busy client did not work off the backlog of one pause

**How it showed.** A client on one core sent 85% of its highest rate, and it or a node was paused for 4 s. It then answered few calls for as long as the load
lasted, and it shed calls during the failover. Found by review.

**The shedding during a failover.** A call noted the silent holder only after a whole pass over the replicas, each hop of which queued as new work.
It now does so before its first other hop. In two runs nothing was shed while the node was paused. `TestFailoverIsNotedBeforeTheOtherReplicasHaveAnswered`.

**The backlog.** With 100,000 to 300,000 parked goroutines, the garbage collector and cold caches make the calls cost more than the core has. Three things kept them parked.

| Cause | Fix |
|---|---|
| While it shed, a window still parked calls until its oldest had waited 0.1 s, and failed them at the next tick. Ticks came once a lap, so nearly all were parked first. A shed call cost about 13 µs, and a served one 10 | At most 512 wait while it sheds, and a shed get takes a short path. That costs about 7 µs |
| The oldest calls ran out as fast as new ones came, so the backlog looked steady | A process that is behind sheds once its waiting calls run out in numbers |
| A failover excused the growth for 10 s | It does not if the process is behind with 65,536 calls for each core |

**Result.** The review's test at 47,600 calls a second, on a busy machine. The share of prompt calls from 5 s after the pause on must exceed 70%.

| Paused | Before | After |
|---|---|---|
| A node | 14%, 16% | 86%, 83% |
| The client | 40% and 20%, at 54,400 a second | 76%, 76%, with only the first fix |

In four of those runs the machine did not carry the rate even without a pause. A paused client needs about 7 s to fail its backlog, and answers next to nothing meanwhile.

**Tried.** Failing calls whenever a lap took over 200 ms gave 33% and 0%. Serving the newest first was already in place. A low bound on parked calls would be quickest, but it would fail a plain burst of goroutines.

**Cost.** A client that is short of CPU may fail calls during a failover.

**Tests.** One for each cause, in `admission/process_test.go`. The whole case needs real cores and over a minute, so it is not in the project.
