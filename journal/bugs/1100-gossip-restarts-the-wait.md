# 1100. A large node that gossiped now and then was awaited for ever

**How it showed.** By reading. A node of 1 TB is awaited for nearly five hours, and its ranges have two replicas meanwhile.

**Cause.** Gossip hears a returning node before heartbeats do, so such a node gets `dead_after` to come into touch. That was done by counting its silence afresh. If it fell silent again, the whole wait began again.

**Fix.** That allowance has a clock of its own. Only a heartbeat ends the silence.

**Test.** `TestALargeNodeThatOnlyGossipsNowAndThenIsAwaitedNoLonger`.
