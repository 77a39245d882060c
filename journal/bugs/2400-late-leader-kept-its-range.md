# 2400. A leader whose loop was always late kept its range unserved

**Found by** the main job on 30 machines. A node whose host took 60% of its CPU was handed leases, and served none of them for 100 s. A follower campaigned 52 times in vain.

**Cause.** By reading: a leader that has not served within 3 s steps down, but the time that its loop loses does not count. This loop lost nearly all of it. Heartbeats do not pass through the loop, so the other follower stayed bound.
The real run was not traced, so this cause fits it but is not proven. Permits do not help, since the store is not silent.

**Fix.** Such a leader is excused 3 s, or four rounds of its loop if those take longer. That doubles with each term that fails, so a cluster in which all loops are late still elects. `TestLeaderWhoseLoopIsAlwaysLateGivesWay` fails without it.

**The first fix caused a storm.** It had only the 3 s. Where all stores were starved, one round took longer than that, so leaders stepped down with their answers already queued, and each new election made the rounds longer.
`TestStarvedStoresElectWithoutAStorm` showed it only with one loop to a store. `TestLeaderWhoseLoopIsLateHasTheRoundsThatAStartNeeds` does on any machine.

Single runs in simulated time, with one loop to a store and 20 ms for each message:

| Rounds always excused | Messages a range, of 150 | Of 400 | A leader that never serves gives way after |
|---|---|---|---|
| None | 89 | 89 | 6 s |
| **4** | 22 | 24 | 12 s |
| 8 | 21 | 24 | 19 s |
| No limit | 21 | 23 | 23 s |
