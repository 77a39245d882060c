# Bug 156: a founder whose clock was ahead left its new cluster dead

**Seen as** three nodes that served nothing for 2 h after the clock of the one that took `init`, which had been 2 h ahead, was corrected. `init` named no clock. Found by an independent trial of the core.

**Cause.** A new cluster has one node, so its first ranges take their floors and bound from that clock alone, and those never fall.

**Fix.** Each node that `init` asks gives its wall clock, and `init` is refused if the founder's is over 250 ms ahead of most of them, with or without `--assume-new`. The founder reads its
own before it asks, so a slow answer never counts against it. A founder that is behind leaves nothing, and is let through.

**Limit.** A founder that finds no other node running is all the clocks that there are.

**Test.** `TestNodeWhoseClockIsAheadFoundsNoCluster`.
