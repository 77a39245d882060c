# 357. On scarce CPU, a node stopped with most of its leases

**How it showed.** A rolling restart of 24 nodes on five cores, with up to 2,900 replicas each, failed 71 requests. With nine such nodes on four cores, one still had 680 of its 1,030 leases after 3.6 s.
Each stop then kept requests for 1.8 s, as a crash does. None failed there, so this cause fits the first run but is not proven.

**Cause.** Each plan starts 32 lease moves, and the planner rests 25 times as long as a plan took, by the wall clock. On a busy machine that made 100 moves a second. The node gave up after 5 s, however well it was doing.

**Fix.** A store that must give all its leases away rests only as long as a plan took. A stopping node goes on while leases keep leaving, for 25 s at most.
In `test/faults --drill rolling-restart --nodes 9 --zones 3 --ranges 9000`, they were gone in about 2 s, and the slowest request took 0.3 s. Those are single runs on a shared machine.

**Tests.** `TestDrainingStoreHardlyRestsWhileItHasLeases`, `TestStoppingNodeHandsOffAllItsLeasesHoweverManyItHas`.
