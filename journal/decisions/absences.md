# An absence costs what was missed

**Problem.** The log keeps 512 MiB, which is four minutes of the main job. After that every range was copied whole: 2.98 GB of a 2.97 GB store, to make up for 200 small transactions.

| Option | Verdict |
|---|---|
| Let the log grow | Four hours are 31 GB and 54 million entries. Its index would take 1.3 GB of memory, and a start would read it all. It also keeps the entries of ranges that the absent node has no part in |
| Send the versions since the node left | Needs no disk, and has no limit but `history`. But a time filter misses parts that were resolved late, imports' rows at old positions, and all that was erased. Each would need its own rule, on the path where an aborted import's rows must never come back |
| Shelve entries as the log is cut | Chosen. Replicas still apply one log, so nothing new can make them differ. It costs nothing while all nodes are there |

**The shelf stays outside Raft.** Raft asks for terms and entries on the event loop, where a search of hundreds of files has no place. So Raft finds the follower stranded as before, and the copy that it asks for carries
entries. They go as they are stored, compressed, under a copy's pacing. The receiver hands them to its replica as the leader's appends, two blocks ahead of what has applied.

**Every replica shelves,** not only the leader, since leases move during the absence and the catching up.

**Wrong guess.** The leader first required the shelf to begin at or before the follower's applied index. After a crash that index is behind the follower's log, so a quiet range would have been copied for nothing. Raft's own check now decides.

**Copies.** One that waited its turn is declined from its header if another has arrived meanwhile, or the follower has applied the split that creates it. With a lease move a second, 1.74 times the store had been copied.

**Cost.** While a node is away its peers read their log once more and write it compressed, imports' tables included. A replica that joins a range during the absence has no earlier entries, so that range is copied if it leads at the return.

## Past `dead_after`

Beside a spare node, repair began after five minutes, and at `repair_rate` a terabyte is rebuilt in about a quarter of an hour. So only a cluster of three ever used four hours of shelf.

| Option | Verdict |
|---|---|
| Raise `dead_after` to hours | A dead disk would leave its ranges with two replicas for hours |
| Wait for any node that stopped on SIGTERM | A machine that is terminated for good gets that signal too |
| Rebuild, and let the node take its old replicas back | Saves the second terabyte but not the first, and needs a way to compare versions, which lost above |
| Wait for a node that an operator has drained | Chosen first. Somebody has said that it will return, and is there to say otherwise. It does nothing for a crash |
| Give its ranges a third voter that keeps only the log | Would keep a majority through a second loss, at the cost of what is written. Not built: a voter without rows needs new cases in elections, vouching, seals and `recover` |
| Wait in proportion to what the node holds | Chosen too, at first for up to five hours, and now for 30 minutes. See below |

**Nothing tells a dead node from one that will return.** So four hours' absence can cost 1.5 times what was missed only if a dead node of that size also goes unrepaired for four hours. The choice is how to bound that risk.
At five hours, a silent node of 1 TB left 1,500 ranges on two disks for all that time, unless somebody acted. So the long wait is now only for an absence that an operator has announced, by a drain, which may come after the node has gone.
An unannounced one gets 30 minutes, which outlasts a machine's restart. If it takes longer it costs a rebuild: that is bandwidth, where the other mistake can cost writes.
Nodes of up to 16 GiB, which are rebuilt in a minute, wait no longer than before. The wait ends at any sign of trouble among the node's peers, and when the shelf gives way. `status` says that the node is awaited, and what ends that.

**What it costs,** by arithmetic from assumed rates, for 120 nodes of 1 TB with eight peers each, if no operator ever acts. Take each machine to be lost for good once in 25 years, and to crash twice a year, all independently.

| Two replicas for | A peer crashes meanwhile, and their ranges wait for it | A peer is lost meanwhile, and they need `recover` |
|---|---|---|
| 1 hour, as before under load | Once in 110 years | Once in 5,700 |
| 1.5 hours, with a wait of 30 minutes | Once in 75 | Once in 3,800 |
| 6 hours, with a wait of five | Once in 19 | Once in 950 |

Failures that go together make both rows worse. In the simulator, an unannounced absence beside a spare node, with splits, imports and lease moves, cost no copy, and 1.14 times the values missed in all bytes sent to the node.
The test waits a minute, with a `dead_after` of 5 s. One run that waited four more hours, idle, gave 1.13.
