# The idle node

The target is 2% of a core and 150 MiB beyond the caches, with 1,500 replicas. Figures are from the `idle` step of
`go run ./test/scale`, with twelve nodes on an 8-core virtual machine unless they say otherwise.

## CPU

The work is nothing; waking up is the cost. A third of an idle node's samples are the Go runtime's monitor thread, which wakes
with every timer and packet, and another quarter is the scheduler. So the attacks count wake-ups.

| Attack | % of a core, mean |
|---|---|
| Upkeep walks the replicas every five seconds, not eight times a second, unless one has stirred | Saved over a third |
| After that, with stores in memory and two threads a node | 3.6 |
| An answer rides with the next request, and an answered heartbeat stands in for a ping | 2.1 |
| The same with stores on disk and eight threads a node | 2.6 and 2.9 |
| Idle stores tick on the wall clock's grid, so all peers' heartbeats arrive together | 1.9 and 2.0 |
| The same on a 32-core machine, with 30 and 130 nodes | 2.7 and 2.5 |
| Chores and gossip on that grid too, and a router that stops ticking while it awaits nothing (83f3d91). 30 nodes with empty ranges on 32 cores, three alternating runs | 1.5 in each, against 2.1, 2.1 and 2.0 |
| Gossip off the grid again (bd05d6d); one run | 1.7 |

Holding an answer takes up to a tick, 250 ms, from the 1.5 s of silence that a lease survives. So it is done only between two stores whose
logs took no entry in the last tick, and failover is no slower, since the promise counts from the request's arrival. The answer says how long it
was held, or the clock check would have lost a quarter second of precision. The shared grid gains only as much as clocks agree, and they
agree exactly on one machine.

Gossip on the grid was a mistake. With all rounds in step, news waits a whole round at each hop, and `TestNewsReachesEveryNodeWithinASecond` failed
37 runs of 320, against 1 before. I had run that test only once. Its waits of no length also crashed the race detector.

A slower tick for idle stores was not built: a handoff wants its target heard within 0.7 s. What is left is four syncs and rounds of heartbeats a
second, and gossip. Two timers stay off the grid, since rounding would loosen a bound: the look at the disk, and the expiry of outcomes.

With 102 nodes on three 8-core machines, after the ledger, nodes took 1.0 to 3.1%, and 1.7% on average. Gossip was nearly half of that, and the busiest were probably those that
many others had picked as partners. It now runs half as often from 63 nodes on, so a node counts as silent after 10 s among 120, where it was 6. Before that run, upkeep had learned to back off to 30 s and
to ignore the few reads that an idle cluster makes of its own tables, and unused links to ping rarely after 3 s. With all that, 66 nodes
on one machine took 0.8 to 2.3%, and 1.3% on average.

## Memory

A node with empty ranges has about 78 MiB, of which 34 is the program's file. After the ledger there is more, for three reasons.

| Cause | Attack | Result |
|---|---|---|
| Garbage and pooled buffers | Collect twice and return the memory once the node is idle | Kept |
| Pebble's two write buffers double up to 64 MiB each, and it has no way to shrink them | Buffers of 16 MiB for small caches (1d03f3a) | 6.6% fewer operations per core at machine size (16,130 to 15,070, three alternating runs), and one run in three had a wait of 1.4 s. Removed |
| | Flushing early while writes are slow, which keeps the buffers small | Not built: each small flush costs a share of a compaction, for ever |
| Spans that a few survivors keep, 40 to 100 MiB after a heap of a gigabyte | None: Go does not move objects | |

So a node that has written 128 MiB since it started misses the target by about its write buffers, unless they count among its caches, as they do for
Pebble. `waybill_write_buffer_bytes` shows them.
