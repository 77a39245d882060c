# Cache misses, not instructions

## The problem

With the new store and steady replication, the ledger mix still took 43 µs of the nodes' CPU for each request, even on one saturated
thread. The profile was flat, and functions of a dozen instructions, such as finding a replica in its descriptor, took 500 ns.

A pointer chase on the 32-core virtual machine showed why. Times are for one load.

| Lines touched | One after another | The same after a sleep of 1 ms | Independent, in a plain loop |
|---|---|---|---|
| 256 KiB | 5–14 ns | 160 ns | 1 ns |
| 256 MiB, small pages | 325 ns | 518 ns | 32 ns |
| 256 MiB, huge pages | 200 ns | 312 ns | 16 ns |

So a thread that has slept has no cache at all, a dependent miss costs as much as a thousand instructions, and misses that overlap
cost a tenth. A lock between two loads keeps them from overlapping.

## What was built

Shares are of the nodes' CPU, from single profiles of the ledger mix at 150,000 to 200,000 requests/s on a machine with other work.
Whole runs differed by 8% with no change at all, so only the first row was seen in the total.

| Change | Effect |
|---|---|
| Huge pages for the heap | 35,500 and 34,800 row operations per core-second became 40,500 and 36,600 |
| A first pass over each batch that only touches memory (`base/prefetch`) | The loops' share fell from 22.6 to 20.1%. A visit to a replica still costs 1.5 µs |
| A search of the ranges that compares one word a step, for a whole batch in lockstep | About 3% to 2.3% |
| Each entry decoded into the same command | 2.2% to 0.9%. The pool's commands had been as cold as any |
| [No receipt for a routine write](beat.md#acknowledgements) | Three of an entry's eight visits to its replicas are gone |
| Room for garbage that shrinks slowly | The runtime's 2,400 `madvise` calls a second, which also split huge pages, fell to almost none |
| Small requests served by the stream's reader in a mode that cannot block | Replaced a timer that relieved slow readers, and had sent a quarter of that work to workers |
| Lease moves asked for on the request stream | gRPC and the node's own router had been about a third of a move's 1.6 ms |

Go asks for no huge pages, and has no way to name its heap. But it never unmaps, and uses the lowest addresses first. So the node
allocates one block that it never touches, advises the kernel about that, and drops it.

## What did not help

- Copying the program's code to huge pages: nothing beyond the noise between three nodes of one run.
- One thread, pinned to a core: 30,500 against 17,100 at 60,000 requests/s, but full, with the reads' p99 at 60 ms. Two threads
  were 3% cheaper than the governor's choice at 150,000.

## Wrong guesses

- Huge pages had been tried twice and dismissed. One trial was on nested virtual machines, whose page tables are shadowed, and the other
  had most of its memory outside the heap.
- We expected prefetching to halve the loops' cost. It moved most of it into the prefetch: a replica is some sixty lines.
