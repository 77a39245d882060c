# Targets that are still missed

[Performance](../../docs/reference/performance.md) has the figures, and [the headline's runs](headline.md) those of later commits. For this page, machine size and handoffs were measured at `5847c9d`; peer size and the lone client at `5da74b7`;
bulk work at `b975ff6`. "The last release" there is `a1325de`: `e96c8f4` with its folders moved and the new workload. The baseline was not run again.

| Target | Built so far | What limits it now |
|---|---|---|
| Machine size | [Steady replication](../decisions/steady-replication.md); [a store of our own](../decisions/own-store.md); [gaps and fewer threads](../decisions/pacing.md); [early release](../decisions/hot-keys.md); [fewer cache misses](../decisions/cache-misses.md); [paced catching up](../decisions/catching-up.md); [cheaper background work](../decisions/engine-cost.md) | Single runs gave 34,100 at 170,000 requests/s, 36,600 at 200,000 and 40,000 at 240,000: about three cores are fixed, and a request costs 20 µs more. Quiet and with no lease moves it is 59,000. The profile is flat: a third is the kernel and Go's scheduler, a quarter the engine, a fifth the loops |
| Peer size | The same | Measured at `5da74b7`, beside the peers. At 350,000 the servers do about 120,000 per core for one handle, but from 200,000 on [a pause of its one process grows into seconds](../decisions/client-tail.md#what-is-left) |
| New clients on large clusters | [Cheaper lookups and links, and gets through the first node](../decisions/directory.md#a-new-clients-first-second) | The CPU of a machine that runs 100 clients, and one more hop where the p99 is 6 to 10 ms already |
| The fleet's latency, its ten minutes, and 120 nodes | [Relays](../decisions/relays.md); [a shorter beat](fleet-traffic.md#the-beats-gap) | [Clients that never work off a backlog, nodes' collections, and the hottest key's lease moves](fleet-traffic.md). On 120 nodes, packets |

Next, by expected gain: let a client that is behind read its answers before it starts calls, which limits one process and the fleet alike;
cut what a lease move costs, most of it the syncs and packets of urgent handoffs; and wake fewer threads. One acknowledgement for a whole frame was not
built, since [the profile leaves it 1.5%](../decisions/beat.md#acknowledgements).

A wrong guess: we expected the new store's 19 µs a request to show in the headline in full. At the rate that the limits allow, fixed costs hide it.

## At the first release

Its workload had one client handle, a heap ballast and a fixed order of writes. It gave 13,400 per core-second at machine size and 90,000
requests/s, within the limits in one run of three (the baseline: 4,300 at 30,000), and 66,500 at peer size and 350,000 (the baseline: 25,800).

| Target | Attacks | What limits it now |
|---|---|---|
| Peer size, per core-second | [Half the messages for an entry](../decisions/raft-cost.md); [frames for gRPC](../decisions/frames.md); [a cache of newest versions](../decisions/version-layout.md); [gets answered by the stream's reader, with no garbage](../decisions/request-path.md); [one beat](../decisions/beat.md); [Pebble's settings, huge pages and profile-guided compilation](../decisions/store-cost.md) | Transactions are 7% of the requests and about three quarters of the CPU: nine inserts into skip lists, their compactions, and Raft. Nothing else is over a tenth |
| Peer size, requests/s | The same; [locks against retries, and turns that skip all batching](../decisions/hot-keys.md); [urgent events that pass the others](../decisions/beat.md#urgent-work) | The hottest key takes 1.3% of the transactions, one replication at a time. Its turn stretches past 2 ms as the cores fill, and it alone then breaks the p99 |
| Machine size, per core-second | [One beat](../decisions/beat.md); [fewer compactions and larger blocks](../decisions/store-cost.md); [imports as paced batches](../decisions/ingest-cost.md); [paced backups, and incrementals that skip idle ranges](../decisions/backup-cost.md); [lease moves with no lookup](../decisions/storms.md#smaller-findings) | The events cost about two cores whatever the rate, half of that for 500 lease moves a second. A hand-over is five log entries. The hottest key caps the rate that could spread the fixed costs |
| Transactions' p99 during an import | [Batches for files; a limit on the rate; smaller parts](../decisions/ingest-cost.md#among-live-rows) | Not shown. The suspect is the flushes and compactions that the rows bring on |
| Restore | [The holder builds the file once; several files at a time; the log keeps the file for Pebble to link; other block sizes](../decisions/ingest-cost.md#filling-empty-spans); [dealing out the ranges](../decisions/backup-cost.md#spreading-a-restore) | Three replicas write three copies to one disk, and fresh memory is slow on these machines |
| Full backup | [Reading beside packing; checks beside the exports; more and smaller calls; dealt leases](../decisions/backup-cost.md#an-idle-cluster) | Reading blocks that are not cached, and about 60 ms of fixed steps |
| An idle node's memory after traffic | [Collecting and returning memory when idle; smaller write buffers](../decisions/idle.md#memory) | Pebble's two write buffers, which it never shrinks |
| Interactive commits on one key | [Locks against retries; skipping batches; frames of their own](../decisions/hot-keys.md) | A turn is one round trip and one replication. Only showing callers a write in flight would take the sync out, and that would end the promise that every run of a transaction sees a true snapshot |
| The longest wait at a fault at peak | [Six causes, each traced and fixed](../decisions/failover.md) | Ranges serve again in time. The hottest key's backlog then drains one turn at a time |
| Fleet traffic, and its growth from 6 nodes | [Common rounds; four threads; a finer index; four cores for each node](fleet.md#bottlenecks); [three changes for the hot key](fleet.md#the-hottest-key) | [Packets](fleet.md#packets): every client sends to every node, over a network that makes each dear. From 700,000 requests/s, one key's queue too |
| Waits at the fleet's faults | [A hot key's waiters no longer shed other calls; errands back off](fleet.md#bottlenecks) | Not traced. The waits include queues at hot keys, so they only bound how long a range was away |
| Repair at 250 MB/s | [Twice the default rate](../decisions/tiers.md#repair) | Copies that are decoded and built again |
| 30 MB per core-second in a restore on the fleet | [Nothing yet: the run with 2 TB](two-terabytes.md) gave 26 to 27 | The profile is flat. The rehearsal's had system calls at 18%, the rows' fingerprint at 16% and building tables at 19% |
| 500,000 ranges on 1,000 nodes | [Seeds in two steps; surveys that start nearby and slow down; fewer reads at the directory](fleet.md#a-thousand-nodes) | The [new directory](../decisions/directory.md) has run with 60 nodes, and with 200,000 ranges, but not at this size |

The hottest key is in four of the rows for one machine, and in the fleet's. The rules allow a locking read to see a write in flight, if nothing computed from it
stands unless it applies. That is the one design left that would move all four, and it needs a decision about the promise first.
