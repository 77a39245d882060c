# The target's rate on real machines

These runs are of the last release; [the whole main job](fleet-main-job.md) came later. `bench/fleet` has the reports. All are single runs. No more than 35 machines of the 42 that the target needs could be had,
and for most of the time 19, so the problems were found on 11 servers. The runs on 18, 24 and 120 nodes had the server of `d5b34c8`, and those on 6 and 11 in the tables below one of at most 19 commits earlier.

The [machines](fleet-earlier-runs.md#machines) had 8 cores. A lone node had `--cache 6GiB`, and `ledger` stands for `waybill workload ledger --ranges 60000 --load-by-import --lease-moves 500`, with one handle in each process.

## Traffic

The target is 1.73 M requests a second. Latencies are in milliseconds, and the limits for the p99 are 10 for reads and 50 for transactions. Where the echo's p99
times 1.5 is more, that is the limit for reads, and five times it the one for transactions. A failed request counts as a minute.

```sh
ledger --shipments 30000000 --quiet --probes 200 --duration 10s --rate 400000,800000,1200000,1500000,1730000,1730000
```

24 nodes, with 22 client processes on 11 machines. The rows fit in memory. No request failed, and all 215 M rows were right afterwards.

| Requests/s | Row operations/s | Node cores | Per core-second | Read p50 | Read p99 | Transaction p99 |
|---|---|---|---|---|---|---|
| 400,000 | 532,000 | 47 | 11,200 | 4.9 | 11 | 42 |
| 800,000 | 1,064,000 | 35 | 30,200 | 5.2 | 14 | 49 |
| 1,200,000 | 1,594,000 | 41 | 39,000 | 5.4 | 16 | 62 |
| 1,500,000 | 1,993,000 | 46 | 43,000 | 5.7 | 19 | 80 |
| 1,730,000, twice | 2,300,000 | 50, 51 | 46,100, 44,800 | 6.2, 6.3 | 21, 29 | 112, 150 |
| The echo at 1,730,000, three times | | | | 4.5 | 8.7, 8.6, 8.1 | |

So the limits there are 13 and 65, and only the first row is within them. It came right after the load, which may be why its cores are so many.
[Eleven nodes](#faults) with eight handles had a median second of 9 and 41 at 634,000, which is the load that each of 30 would have. Reads then wait for rounds of 2 ms, not 4.

### Ten minutes

```sh
ledger --shipments 30000000 --probes 200 --duration 10m --rate 1730000 --backup-url "$URL" --backups 2 --skip purge,commit,restores
```

| | 18 nodes; 20 client processes on 10 machines | 11 nodes; 16 on 8, and half the shipments |
|---|---|---|
| Requests/s; row operations/s | 1,725,000; 2,294,000 | 1,100,000; 1,463,000 |
| Node cores; per core-second | 50; 45,800 | 32; 46,100 |
| Failed requests | **3.1 M of 1,038 M** | 0 of 660 M |
| Read p50 and p99; transaction p99 | 6.8 and **19,300**; **19,800** | 5.3 and **299**; **479** |
| Slowest probe | 891 | 728 |
| Full backup; import until held; its abort | 15 GB in 103 s; 22 M rows in 55 s; 27 s | 7.6 GB in 89 s; 11 M rows in 53 s; 43 s |
| Rows compared afterwards, all right | 283 M | 151 M |

**The full rate did not hold.** The nodes kept up: those sampled used 3 to 5.6 of their 8 cores, and probes stayed quick. But from about the import's start, one client machine stayed at 7 of
its 8 cores, and the p99 at seconds. A client process with a backlog is slower than one without, so it needs CPU to spare.

What else sets the tail:

- **A node's garbage collection.** With 16,000 replicas it has 400 MB of live heap, and marks that for 130 to 210 ms every 3 s.
- **The hottest key.** Its lock visits the clients in turn, at a round trip each, and its lease moves six times a second. On 11 nodes at 760 commits a second for that key, the moves took the transactions' p99 from 57 to 81.
- **Slow machines.** One that the host starved of a core doubled the reads' p99, and the echo's.

## Packets

120 nodes ran six to a machine, each on two of its cores, with 6 M shipments and 12 client processes on eight machines. That is a third fewer cores than 120 small machines have, and a sixth of the tunnels.
The six nodes ran two to a machine in the same way, with an eighth of the shipments and a twentieth of the ranges and lease moves. Each rate had 10 or 12 s.

| Nodes, handles | Requests/s | Node cores | Row operations per core-second | Read p50 | Read p99 | Transaction p99 | Failed | The echo's p99 |
|---|---|---|---|---|---|---|---|---|
| 6, 1 | 30,000 | 3.4 | 11,600 | 2.6 | 4.7 | 13 | 0 | |
| | 130,000 | 4.0 | 43,500 | 2.9 | 6.1 | 26 | 0 | |
| | 170,000 | 4.2 | 53,800 | 2.9 | 28 | 50 | 0 | |
| 120, 12 | 200,000 | 48 | 5,500 | 5.5 | 16 | 47 | 0 | |
| | 600,000 | 67 | 12,000 | 22 | 401 | 3,277 | 0 | 31, 53 |
| | 1,730,000 | | | | | | Not tried | 115 |
| 120, 96 | 200,000 | 45 | 5,900 | 7.3 | 33 | 80 | 0 | 55 |
| | 400,000 | 64 | 7,900 | 25 | | | 5% | 2,195 |

At 600,000 the machines took in 90,000 to 110,000 TCP segments a second, the tunnel's own included. None took much more in any run, so packets are the limit here. A node sends to its eleven peers at each beat,
and to any other node for a commit across ranges.

Clients call each holder directly unless nodes are crowded, and then use [relays](../../internal/client/route/README.md#relays). The 96 handles were too slow for that, at 400 calls a second for each cell. Among 48 nodes and 98 handles,
relays carried 690,000 requests/s with no failure, where direct calls and the echo both fell behind. With 14 handles they nearly doubled the reads' p99. [Relays](../decisions/relays.md#when-each-wins) has the comparison.

## Faults

```sh
ledger --ranges 22000 --shipments 6000000 --lease-moves 183 --quiet --probes 1000 --duration 200s --rate 634000 --reopen-at 160s
```

Eleven nodes had eleven thirtieths of the target's rate, ranges and lease moves, from eight client processes. They answered all 127 M requests, and all 51 M rows were right afterwards.
A *probe* is a write to a random range, apart from the traffic, so its wait is how long that range was away.

| Fault | Slowest probe, s | Slowest request, s | Seconds with a p99 over 25 or 125 ms |
|---|---|---|---|
| None | 0.08 | 0.16 | 0 |
| A node paused for 8 s | 2.1 | 2.3 | 3 |
| Power loss, and a restart after 4 s | 2.1 | 2.1 | 4 |
| A disk limited to 20 operations a second for 10 s | 1.9 | 4.0 | 4 |
| A clock 30 s ahead for 8 s | 1.2 | 5.1 | 9 |
| A zone of four nodes cut off for 12 s | **3.1** | 4.0 | 6, and 1 when it healed |
| All client handles replaced at once | 0.06 | 0.12 | 1 |
| A machine cut off for the rest of the run | 2.4 | 3.0 | 3 |

**At the full rate the p99 did not come back.** On 18 nodes, a pause, a kill, a clock jump and new handles within 100 s kept ranges away for 2.4, 2.4 and 1.4 s and not at all, and all 295 M rows were right.
But the p99 stayed at 4 s or more from the pause on, as in the ten minutes above, and 0.5% of the requests were never sent. All seven faults were also tried at the full rate on 24 nodes, where 0.13% of the requests failed.
A bug in the workload [lost that run's report](#what-went-wrong-in-measuring), and its rows were not compared.

## What limited it

| What we saw | Cause | What was done |
|---|---|---|
| Transactions' p99 was 44 to 54 ms on six nodes at any rate, with three quarters of the cores idle | A hand-over waits for about eight beats, and the beat's gap grew with the peers, up to 4 ms | The gap grows only with peers for each core (`37bfb91`). See below |
| 1.3 M requests/s collapsed on 11 nodes that were half idle | Client processes of 160,000 requests/s filled the two slowest client machines. Their profile was flat, with much of it in locks and atomics | Two or three processes on each machine. The same rate then held, on 26 cores for 35 |
| With 60,000 ranges on 11 nodes, some probe took 100 to 200 ms in nearly every second. With 22,000 it was 20 to 70 | A node with 16,000 replicas marks 400 MB for 130 to 210 ms, and 1 GiB of garbage takes 3 s | **Nothing.** More room for garbage would make it rarer, but is memory that `--cache` does not count. Fewer objects for each replica is the cure |
| Lease moves took the transactions' p99 from 57 to 81 ms | They bring 280 conflicts a second. We guess that a handoff reorders a hot key's chain of commits, and that the losers then ask for the lock alone | **Nothing** |
| A zone's cut took 4.8 s, healing it 2.3 s more, and a restart 1.6 s | 15,000 replicas on a node, and returning nodes that caught up all at once | Catching up is now paced. With 6,000 replicas it was 3.1 s, and no second outage |
| At the full rate on 18 nodes, p99 stayed at seconds from the first disturbance on, while probes were quick | One client machine stayed at 7 of its 8 cores. A process with a backlog is slower than one without, so it never caught up | **Nothing.** See [the same on one machine](../decisions/failover.md#the-wait-of-12-s-was-the-clients) |

## The beat's gap

11 nodes at 800,000 requests/s, with the gap switched every 5 s in one build. Each cell is the median second's transaction p99 in ms, for two runs.

| Gap | 4 ms | 3 ms | **2 ms** | 1 ms | 2 ms, and clients' rounds of 2 ms |
|---|---|---|---|---|---|
| | 70, 70 | 59, 61 | 49, 61 | 49, 51 | 53, 49 |

The reads' p99 stayed at 10 to 11 throughout. The nodes used 22.4 cores over all those phases, against 23.6 in an earlier run at 4 ms, so we could see no price. It was not measured on small machines, where the gap stays at 4 ms.

## What went wrong in measuring

- The run of all faults at the full rate on 24 nodes lost its report. The workload closed its handles before it settled unknown outcomes, which no earlier run had had. It also
  closed replaced handles after 10 s, under calls that still waited. `7b2bf2b` fixes both. Its log says that 407,271 of 311 M requests failed, the first in that way, and that the reads' p99 was 5.1 s. Its rows were never compared.
- The echo's first runs on a machine often had stalls of 50 to 450 ms, perhaps from first use of memory. `echo.jsonl` has those too, and the limits come from later runs, which is stricter.
- One host that took a core from its guest doubled everybody's p99. Look at the steal time of every machine before believing a tail.

## Wrong guesses

- We expected packets and the hottest key to cap the rate, as they had for the first release. On 24 nodes neither did: the nodes used a quarter of their machines, and the clients ran out first.
- More threads on the nodes, and shorter rounds in the clients, did nothing for the reads' p99 on 11 nodes. Shorter rounds were not tried on 24, where they are 4 ms.
