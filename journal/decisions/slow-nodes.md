# Which node is slow

## The problem

One node in nine with 100 ms on its link, or a twentieth of a core, made p99 ten times worse and kept its leases, while `status` said healthy.
One that froze for 3 s in each 12 had all its leases back before each freeze. Only slow writes were noticed.

## Slow writes

On the fleet, a disk limited to 20 operations a second kept its leases, and raised the transactions' p99 for as long as that lasted. A disk that hangs
loses its support, but one that takes 450 ms over a sync still asks in time.

| Option | |
|---|---|
| A fixed limit on sync time | Every node sheds when all disks are slow, onto others that shed too |
| Compare by gossip | Its figures are up to 16 s old, so the first of many slow nodes to notice sheds onto the rest |
| **Compare in heartbeats** | Chosen. Each request for support follows a write, and says how long that took. Only the verdict goes by gossip |

A handoff needs the old holder's synced vote, so each takes as long as a sync. At 32 at a time, 500 leases would take 8 to 16 s, so a slow
node starts them all at once. With 300 ms syncs on one of three real nodes, its 50 leases were gone 1.7 s after the fault began.

The first version took 100 ms for a second and a half as slow. On 26 two-core machines under a bulk load, six at a time then gave their leases away and
took them back, with writes of 140 to 280 ms. Such writes then had to last for 15 s.
They now have 8 s, so that leases are gone within 10 s, and 2 s of quick writes undo a spell. That was not tried on those machines.

With 90 nodes on each 8-core machine, loading rows then made writes take a second for want of CPU. 82 of 270 nodes at once called their disks slow, and their lease moves
kept the machines full: the load had not ended after two and a half minutes. A tick that is itself 15 ms late now counts for the disk, not against it. The same load then took 69 s, and no node was slow after it.

## One rule for all causes

The options that were not chosen were reasoned about, and not built.

| Question | Not chosen | Chosen |
|---|---|---|
| What is timed? | Requests. A node with a hot key or heavy scans would look slow, and one without leases has none to show that it is well | Heartbeats, timers and reads of the disk, which go on without leases |
| Who judges? | Each peer. Their verdicts differ, and leases would go back and forth | The node itself, from its peers' figures |
| Which round trip? | The mean. One slow peer raises everyone's | The shortest to another zone, which is what a commit waits for |
| A starved CPU | The control group's count of throttling. It misses a noisy neighbour, swapping and a paused machine | Late timers |
| A node that is late from its own work | Call it slow. The next would be too, and the leases would go round | It is excused if it uses a tenth of a core, and a quarter more than its peers |
| Who counts relapses? | The node. A crash takes the count | Its peers. Most must agree, since to a node that is cut off it is the others that lapse |
| Is it unhealthy? | Always, also on probation. A rolling restart would then wait for minutes | Only while it is slow |

A test on a crowded machine sees times near the limits on all nodes, with long tails. A symptom therefore adds to a score, which a good look lowers three times as fast as a bad one raises it.

## Results

`test/faults --nodes 9 --zones 3 --drill NAME --duration 30s`, with 900 ranges and 1,000 requests a second. Each row is one run on four cores of a shared machine, in which no request failed.
A p99 is the median second of five, for reads and transactions.

| Drill | Named, and without leases, after | p99 before, ms | In the first 5 s | From 15 to 20 s | Has leases again, after the end |
|---|---|---|---|---|---|
| `slow-link` | 6.5 s | 1.7, 14 | 197, 524 | 2.6, 15 | 5.9 s |
| `slow-cpu` | 8.4 s | 1.5, 13 | 180, 295 | 1.7, 14 | 8.1 s |
| `flapping` | 2.1 s from the end of its second freeze | 2.8, 15 | 21, 49 | 1.7, 12 | 18 s |
| `slow-writes` | 2.9 s | 1.7, 13 | 2.6, 262 | 4.6, 18 | 6.3 s |

The last row misses the aim of 1.5 times the earlier p99. It was 1.9 ms from 5 to 10 s, so the machine's other work may be the cause. Slow reads have no drill, and are tested only on the rule itself and with reads that hang.

Once more on three far busier cores, the ratios from 15 to 20 s were 0.8 and 0.8 for `slow-writes`, 0.7 and 0.7 for `slow-link`, and 2.2 and 2.7 for `slow-cpu`, which had been 0.8 and 1.0 five seconds earlier.
On a quiet machine [the aim is met](../../test/README.md#drills) for both. The build before [repeats took turns](../bugs/470-return-stalls-requests.md) met it there too, with ratios of up to 1.4, so the misses were the crowded machine's.

**A flapping node's ten seconds count from its relapse.** One freeze is an ordinary failure, and the next may be a minute off. Frozen for 3 s in each 12, a node was named and had no leases 4.4 and 5.0 s after its second freeze began,
or 16.4 and 17.0 s after its first. Those two each held requests for 1.8 s, and later ones for no more than 41 ms.

**Unequal nodes and requests,** in three runs each on three shared cores. No request failed.

| Drill | Before | After |
|---|---|---|
| `few-cores` | 100 leases and 300 replicas | At most its share of 53 leases within 3 s. 223 or 224 replicas at 28 to 29 s, and within a fifth of its share of 180 at 40 s |
| `heavy-scans` | All 27 scanned ranges on one node | At most 4 on any, at 40 s |
