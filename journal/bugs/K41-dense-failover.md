# K41. A failover of thousands of leases takes over 3 s

**Found by** the drills: see [the decision](../decisions/failover.md#a-whole-zone). **Open.**

**Cause.** Each range elects by itself, with nine messages. So the time grows with the leases that requests wait for.

**Tried.** More event loops, in the test below: 600 ranges, whose messages cost a millisecond each. The writes took 8.0 s with the one loop of four cores, and 5.4 s with sixteen. The limit is 3.
No fixed time can hold for any number of ranges while each has its own election. That would take one election for all ranges of a pair of stores, which is a new protocol.

**Test.** `TestAllRangesOfADenseStoreServeWithinThreeSeconds` is expected to fail.
