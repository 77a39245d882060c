# K66. The ledger holds a read only to other processes' commits of 50 ms before

**Found by** a reading of the [changed tests](test-changes.md). **It is unchanged.**

**What can pass.** With several client processes, a read that misses a commit which another process was told of within the last two rounds of notes.

**Why it stays.** Those processes may be on different machines, and only their messages order their events. An exact check would need a message before each read, which would double the load's requests.
A common clock would do on one machine, but a run there can use one process, which is judged exactly. So are all handles of the fault suite and the simulator.
