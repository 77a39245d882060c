# 962. The last node of a returning zone had its replicas rebuilt

**How it showed.** Suspected in the drill `zone-lost-crowded`, and then staged on simulated time.

**Cause.** A lost zone's nodes are awaited past `dead_after` if the others lack ample room. Once most were back, the zone was no longer lost, and a node that was a second later counted as long dead. Its replicas were copied to its neighbours' crowded disks.

**Fix.** Its silence counts afresh from then. That happens once, so that a neighbour which keeps failing cannot put the repair off for good.

**Test.** `TestLastStoreOfAReturningZoneIsAwaitedOnce`.
