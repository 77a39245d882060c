# 76. A busy client does not work off the backlog of one pause (open)

**How it showed.** A client on one core sent 85% of its highest rate, and it or a node was paused for 4 s. It then answered few calls for as long as the load
lasted, and it shed calls during the failover. Found by the review of `recovery` before this round.

**Fixed: the shedding during a failover.** A call noted the silent holder only after a whole pass over the replicas, each hop of which queued as new work.
It now does so before its first other hop. In two runs nothing was shed while the node was paused. `TestFailoverIsNotedBeforeTheOtherReplicasHaveAnswered`.

**Open: the backlog.** With 100,000 to 250,000 goroutines, starting and failing calls takes the whole core, and a process that is behind admits next to none.
From 5 s after the pause, 30% and 29% of calls were prompt, with a node and with the client paused. Those were single runs at about 50,000 calls a second, on a busy machine.

**Tried.** Failing gets and transactions before they are encoded or parked, while the client sheds and a trip through its run queue takes over 200 ms. That gave 33% and 0%, so it was dropped.
The review had tried a bound of 16,384 calls in flight, with mixed results.

It needs real cores and over a minute, so it has no test in the project. Simulated time makes cores free.
