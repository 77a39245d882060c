# 4051. A node that was throttled in short slices kept its leases

**Found by** an independent tester.

**How it showed.** One of three nodes ran for 3 ms in every 30. It kept a third of the leases under a healthy `status`, and gets took up to 20 s.

**Cause.** A lack of CPU counted only once timers were 20 ms late on average. These were about 12 ms late.

**Fix.** From 4 ms on, and four times most peers', lateness counts too if the node cannot carry its share: clients' work queues for it, though it gets under half of its cores.
A node without leases has no queue, so it then stays slow for as long as its timers are late. Otherwise it would take its leases back after each probation.

With the fix, all 100,000 calls a second were answered, against 76,000 with the release.

**Tests.** `TestThrottledNodeThatCannotCarryItsShareIsSlowUntilTheThrottleEnds` and `TestNodeIsNotStarved`.

**Cost.** Such a node stays without leases while the throttle lasts, even once the load has fallen. Slices so short that timers are under 4 ms late are still not seen.
