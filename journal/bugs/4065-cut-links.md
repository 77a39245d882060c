# 4065. A one-way cut strands a replica, and one cut link slows writes (open)

**Found by** an independent tester. These are two bugs.

| | How it showed | Cause | A way to fix it |
|---|---|---|---|
| A stranded replica | `quick_failover` was turned off while one node could not hear another. After the cut, ranges ran on two replicas until it was turned on again | Only a note clears `Pair.deaf`, and a book that is off sends none. So the store stays unheard, and its follower is never recalled | Let `deaf` run out unless notes repeat it |
| Slow writes | A client and a follower were both cut off from the holder. One caller made about 100 writes in 30 s, and over ten took a second or more | The router forwards through any replica that knows the range, even one that knows no holder. It does not remember which way worked | Forward only through a replica that names the holder, and remember it |

**Why it is open.** Both fixes change how a failover is noticed, and need long runs of faults.

**Tests.** `TestStoreIsHeardAgainThoughTheBookWasTurnedOffWhileItWasDeaf` and `TestWritesKeepTheirPaceBesideOneCutLink` are expected to fail. The first shows the cause in one store's book. A whole cluster has shown it only on real processes.
