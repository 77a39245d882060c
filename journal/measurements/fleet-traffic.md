# The target's rate on real machines

[The fleet page](../../docs/fleet.md) has the figures, and `bench/fleet` the reports. All are single runs. No more than 35 machines of the 42 that the target needs could be had,
and for most of the time 19, so the problems were found on 11 servers. The runs on 18, 24 and 120 nodes had the server of `d5b34c8`, and those on 6 and 11 in the page's tables one of at most 19 commits earlier.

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
