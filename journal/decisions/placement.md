# Placement without a master

**Problem.** Counts should settle within 10% of the mean at 1,000 nodes. Each node should have few
peers, since packets are the main cost. And all that a node knows of the others is gossip, up to 18 s
old at that size.

**Bounding peers.** Three ways were weighed, and only the last was built.

- Prefer nodes that are already peers. Nothing bounds the pairs among a range's followers.
- Keep a range within a window of a ring. Load then spreads one window at a time, with a full copy of
  the range at each step.
- Cells of about twelve. A range goes straight to any cell, in three replica moves. Cells are filled in
  order of node number, so all nodes agree on them, and a join disturbs only the left-over nodes. A
  range's home is the cell of its newest replica, so any holder can finish a move from the descriptor.

The price of cells: with three zones, an odd node can only relieve the four of its own zone and cell.
At 1,000 nodes, the worst store was 14.5% from the mean for that reason. Larger cells would lessen it,
at the cost of more peers.

**Acting on stale counts.** If holders decide, a dozen of them relieve the same store at once. So a
store gives away its own follower replicas and its own leases, by its own exact count, and draws
receivers in proportion to what they lack.

**Operators' leases.** The first idea was to rest every newly gained lease, which needs no change to
the protocol. But that would also freeze the leases that the balancer had just placed, and with them
the replicas that hold them. So its own transfers are marked, and only the others rest.

**What the tests found.**

- A store kept twice its share of leases, in the simulation and on six real nodes (485 against 18).
  The store that lacked them was in the same zone, so the two shared no range, and all others were at
  the mean. It now gives to those others until it is halfway down, and they pass the leases on. A first
  fix did so only when nothing else was moving, and a trickle of ordinary moves starved it.
- While ranges multiplied, every store's own count was above the stale mean, so all gave. Counting a
  gain only once gossip shows it cut the lease moves of one run from 2,057 to 303.

**Results.** Simulated, with moves of one second and stale gossip
(`go test ./internal/placement/balance -run Growing -v -timeout 20m -nodes 999 -ranges 500000`):

| | Replicas | Leases | Most peers |
|---|---|---|---|
| 999 nodes, 500,000 ranges | 1,502 ± 99 | 501 ± 28 | 10 |
| With 99 more nodes, after 222 s | 1,366 ± 71 | 455 ± 22 | 8 |

Filling the new nodes took 142,832 replica moves, where 136,363 is the least possible. Six real
processes in three zones settled within 16 s of 1,500 splits, at 730–774 replicas and 244–261 leases,
and their counts then stayed the same for the 40 s that they were watched.

Load, bytes, splits and merges are in [upkeep](upkeep.md).

## Room

**Problem.** Two drills on six nodes in three zones ended with writes refused. With a zone down, repair took the other disks from 73% of their limit to all of it, and 291 of 300 writes then failed.
And a disk of 256 MiB beside five of 2 GiB filled and kept its 60 replicas, so half of all ranges refused writes.

| Question | Not chosen | Chosen |
|---|---|---|
| What is full? | The used part of the file system. A laptop at 90% could then never get its third replica | The replicas' part of what they can grow to |
| How does a disk's size count? | As a weight on counts. An almost empty cluster would leave the cores of its small disks idle | Not at all up to 40%, and then as a line 5 points above the cluster's fill |
| A lost zone | Never rebuild it unasked. That leaves a nearly empty cluster one crash from an outage | Rebuild it if the others end below 65% |
| How much is left to rebuild? | The lost nodes' last gossiped bytes. They stay the same while the others grow, so the work would stop halfway | Each store's own share of replicas that still have a lost peer |
| When is a zone lost? | When all its nodes are silent. The first one back would start the rebuilding of all the others | When most are |

The options that were not chosen were reasoned about, and not built. In the planner's model, with disks from an eighth to twice the usual size and data growing to a fill of 70%, no disk passed 80%.
In the two drills no write was refused: the survivors' disks went from 300-324 to 305-325 MiB, and the small disk ended at 45% with 16 replicas. Those are single runs on a shared machine.

## The cost of a request

Requests counted by their number, so a hundred scans of a megabyte a second looked idle. The weights come from the CPU time of one node under 32 callers, in one run on a shared machine with all rows in memory:

| Request | µs | So one read is |
|---|---|---|
| A get of 32 bytes | 6.5 | |
| A scan of 10 such rows, and of 1,000 | 21, 389 | 17 rows |
| A scan of 512 KiB in 8 rows | 854 | 4 KiB |
| A commit of 1 write, and of 216 | 46, 706 | 2 writes on one replica, or about one on three |

Samples for a split are drawn by cost too. A single pass over all keys would then have cut every range that it took two seconds over, so keys that run one way cut a range only if their number alone calls for it.

## Decommissions beside traffic

Removing two nodes together once raised the transactions' p99 to 1.9 s. That did not come back: removing three of nine held up no commit for over 31 ms in nine simulated runs, and no request for over 0.16 s on real processes.
But p99 was over its limits there for much of the time, though the nodes were nearly idle. Two kinds of work came in bursts.

| `test/faults --nodes 9 --zones 3 --drill decommission` | p99 of reads, ms | Of transactions |
|---|---|---|
| Before, in two runs | 6-12; 6-18 | 21-57; 25-66 |
| The command asks no range while the node's own count falls. It had asked all of them at once, every 2 s | 5-12 | 18-45 |
| That, and each paced move waits for a random part of a second. All stores had begun a second's moves together | 4-7 | 18-21 |

Each figure is the median second of five, through the first 30 s. The last two rows are single runs on four shared cores, so what each change gains is uncertain.
The worst second, in which all ranges are asked and all leases leave, still had 23 and 123 ms.
