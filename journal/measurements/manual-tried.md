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

## A third reading

A third newcomer, a model, had the README, the rewritten `docs/`, the changelog and the program's output. It used real processes with TLS, on four cores of a loaded machine. Each trial was made once. None lost a write that should have stayed, or gave a wrong row.

| Task | Result |
|---|---|
| Deploy three nodes; index; both drills | Worked as written. The steps with systemd were not tried |
| Export 20,001 rows, and then a put and a deletion | DuckDB, with the page's query, gave the same count and sum as a scan |
| Upgrade three nodes from `7f87533c`, and roll back | All 40 puts meanwhile succeeded and stayed. The old program verified the chain that both had written |
| Size 10 TB at 500,000 requests a second | 30 nodes, each with 8 cores, 32 GiB, 2 TB and 16,700 disk reads a second. This is the page's arithmetic, and was not run |

| Feature | Beside | Result |
|---|---|---|
| `wait`, by command and HTTP | A killed node; an aborted import and then a committed one of its key; a recovery of its range | Each gave the first committed version. A wait on an old primary was refused once that had rejoined |
| `history`, by command and HTTP | Imports, a rejoin, a recovery | It had the right versions and authors, and none that a rejoin gave up |
| `backup serve` | TLS | The same fingerprint as a restore. Writes, waits and lookups were refused with their reasons |
| A takeover from a paused primary, which then rejoined | Two indexes, exports | The three later writes were in the file. Fingerprints, lookups and exports agreed in both clusters, and an export's cursor from the lost time was refused |
| A rejoin after a drill, which gave up 150,000 of 1.6 M rows | A node killed after 0.4 s | It took 1.9 s, and the fingerprints agreed. Lookups were refused while the index was being filled, and right afterwards |
| `recover run` | Two of five nodes killed, an index | It took 29 s, and all 20,000 rows stayed. One node came back empty and one with its disk, and the cluster was healthy 12 s later |
| `caller set --rate 200` | That caller offering 3,000 requests a second to three nodes | It was answered about 370 a second, and its failures named the rule. Another caller's get was not held up |

The console's page on latency was read after three slowdowns, beside 500 requests a second. It named each: the node that was paused for 5 s, the import of 1.2 M rows with its file, and the caller that sent 40,000 requests a second.
It listed two more with no cause, when the benchmark was loading its rows and comparing them.

What the reader stumbled on, all since mended:

- The account of an aborted import said only that reads pass over tagged rows. By that, a read could see half an import while the ranges store its commit.
- That each write raises the floor came late, in a clause. The hedged read's 25 ms did not say when each side starts to count.
- The `curl` on the page on serving a backup fails for good, with no message, in a shell that has followed the page on deploying.
- A plain `import run` refuses a rejoin's file if any of its keys has a row. The page did not say that a rejoin drops later indexes.
- `index check` counts stale entries, which the manual did not explain.
- Sizing asked for the largest number of nodes among rows of which only one gives such a number, and did not say how many leases there are.
- The console gave a p99 of 5,106 ms for the pause, where the callers' worst in any 10 s was 213 ms.

These were in the program, and have been mended since:

- `recover run` said that a range keeps "writes up to" a time before an import's commit, though it kept the import. That time does not count an import's commit.
- A `wait` whose `--timeout` is up fails with `unavailable`, so a script cannot tell it from an outage by the code.
- `status` had no note for disks at 86%, which is past the 85% at which repair stops. Here the manual was wrong: the share is of the space that other files leave.
- The console lists a caller that went from no requests to three a second among a slowdown's causes.

## A fourth reading

A fourth newcomer, a model, first read only the README and the design. It wrote down why a handoff, a hedged read and an aborted import are safe, and then marked that itself against the code.
All three accounts were right, but each needed guesses. The design now gives the answers:

| It had to guess | The answer |
|---|---|
| What a handoff becomes if its last entry is lost; where writes in flight go | A failover; they are ahead of that entry in the log |
| How a part or an import can commit beneath the floor | It voted above it, and has kept readers away since |
| What a follower does if it cannot apply the longest log | It declines |
| How a leaseholder's read can leave out a write in flight | It reads below that write's timestamp |
| Why no import commits in a period that a backup has covered | Its votes are above the high-water marks |
| How the cluster knows that all nodes have stopped | By a random number that is only in their memory |

The six pictures were rendered for the first time, by Mermaid 13 in Chromium. None failed, but four misled.
The failover had a follower report a ceiling that it had never given, and the handoff did not show who leads. The restore aborted on "any failure", though a node's death only delays it. The import's "fenced" was also the standby's word.

It then read the whole manual, and did the six tasks once each, on real processes with TLS.

| Task | Result |
|---|---|
| Deploy three nodes | Worked as written. The steps with systemd were not tried |
| Index | Worked. But an import of 20,000 rows that lacked the second field gave no entries, which the page only implied |
| Export 20,001 rows, a deletion, and a backup's state | The last had the cluster's fingerprint. The files were not opened in another program |
| Both drills, on a spare of one node | Both printed `checked`. No page said how to start a cluster of one |
| Upgrade three nodes from `7f87533c`, and roll back | All 20 puts meanwhile succeeded and stayed |
| Size | The benchmark ran, at a small rate. The page's import refuses a sample that has no columns `key` and `value` |

It also found these, which are mended:

- The page on imports gave a rate for nodes of two cores, which count as four.
- The console's picture lacked four of its nine pages, among them the one that the text sends readers to.
- The example of `stored_at` fails on a URL with no options.
- The glossary lacked *row operation*, the unit of most figures.
