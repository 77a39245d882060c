# The manual, tried by a newcomer

The reader, a model that had not seen the project, had the README, `docs/` and the changelog, and real processes on two cores of a shared machine. Each trial was made once, at `2d5ec532`.

| Trial | Set-up | Result |
|---|---|---|
| Name the slow node, the hot key, its caller and a row's writer | Three nodes with TLS, and four callers. A script of the reader's drew all four answers at random and kept them to itself. It paused one node for 200 ms of every 220, and sent 8% of some 460 writes a second to one key of 500 | After 20 s, `status`, `top` and `history` gave all four rightly |
| A lost zone | Nine nodes in three zones, 35 ranges. One zone was killed, and 13 s later another node was killed and started again | All rows could be read 6 s after that start. Three new nodes and one `node decommission` made the cluster healthy |
| A planned switch | Two clusters of three with TLS, and a link every 5 s | The fingerprints agreed. The standby had the rows' authors, refused a certificate that the primary had revoked, and gave its lag as a metric |

What the reader stumbled on, all since mended:

- The standby's first example failed, since its schedule had not yet made a backup.
- The switch left hourly backups, which would have put the next standby an hour behind.
- The runbook said that a crash beside a lost zone always needs an operator, and the limits that there is no standby.
- The account of seals did not say what danger they meet, and used *farewell*, *keeper* and *ticket* before it explained them. "Who waits for whom" did so with *replay* and *rank*.
- The events were hard to read beside a standby: [bug 560](../bugs/560-events-buried-by-a-standbys-routine.md).

The accounts of a handoff and an aborted import needed no change, and that of one old disk only a mention of seals.

## A second reading

Another newcomer, a model, had only the README and `docs/` at `16718918`. It wrote four explanations and six predictions of who waits, and then marked them itself against the code. Seven were right, three partly, and none wrong.

| Answer | Mark |
|---|---|
| A lease move; one old disk | Both right |
| An aborted import | Partly: a restore fails on the rows of an unlisted import, and does not drop them. The manual says so |
| An old disk beside an absent node | Partly: it guessed rightly that a disk which is found out makes the range wait despite a seal. But it took six nodes, or nine for a zone, as needed. Those sizes leave a spare keeper |
| A get and a put beside a lock; an older locker that holds nothing; a part that only read; a promised import; an import beside a stranded part | All five right, the last two by guessing |
| A read behind a dead coordinator's part | Partly: it forgot that the anchor may have committed |

Each trial was made once, on three cores of a shared machine. The fingerprints agreed after each of the first three.

| Trial, in three zones | Result |
|---|---|
| Nine nodes: a zone is killed, another node crashes and starts, and the zone returns | All rows were read 2 s after that start. Healthy 1 s after the return |
| The same, but that node starts from an old disk | Its four ranges waited for the zone. Healthy 4 s after the return |
| The zone is replaced by new nodes | The runbook worked as written |
| Six nodes: a zone is killed, and then two other nodes crash and start in turn | All rows were read 2 s after each start, which is more than is promised |

The manual now says that such an old disk makes ranges wait, what a small cluster lacks, and which writes hold up a read. The page on imports had not caught up with I14.

These were all in what `status` prints. [The advice is mended](../bugs/1182-advice-beside-a-lost-zone.md), but a running node that cannot rejoin still counts as silent:

- It offers `node decommission N` for each node of a dead zone, where the runbook wants none, or all in one command.
- It names three silent nodes at most. So it left out the fourth, which was the one to start at once, and blamed the network or overload.
- It counts a running node with an old disk as silent, and points to `recover`. Only that node's log told the reader why.
