# 491. Repair took all the CPU of a large cluster

**Cause.** Moves were paced only above a mean load of 20 requests a second. 5,000 a second over 1,006 nodes counted as idle.
And paced repair went at its full haste until a store lost a fifth of its time, which is far beyond the latency limits.

**Fix.** The cluster's whole load counts too, and the haste falls while moves begin late.

**Test.** `TestRepairLeavesRoomForTraffic`.
