# 2400. A leader whose loop was always late kept its range unserved

**Found by** the main job on 30 machines. A node whose host took 60% of its CPU was handed leases, and served none of them for 100 s. A follower campaigned 52 times in vain.

**Cause.** By reading: a leader that has not served within 3 s steps down, but the time that its loop loses does not count. This loop lost nearly all of it. Heartbeats do not pass through the loop, so the other follower stayed bound.
The real run was not traced, so this cause fits it but is not proven. Permits do not help, since the store is not silent.

**Fix.** Such a leader is excused 3 s at most. That doubles with each term that fails, so a cluster in which all loops are late still elects. `TestLeaderWhoseLoopIsAlwaysLateGivesWay` fails without it.
