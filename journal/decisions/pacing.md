# Making CPU follow the load

## The problem

With 16 ordinary client handles, three nodes on 12 cores used 10.2 to 10.8 cores at 60,000 requests/s and 10.3 to 11.4 at
120,000. [Cheaper replication](steady-replication.md) changed the latency and not the total. Two things filled whatever
was free.

- *Packets.* A handle with 4,000 calls a second never has the eight in hand at which it starts to batch, so nearly every
  request had a packet, a wake-up and an answer of its own. Only the node can see that there are sixteen such handles.
- *Threads.* Go wakes an idle thread for nearly every goroutine that becomes runnable. On these virtual machines that thread
  finds its caches cold: a binary search of 1,500 ranges took 1.9 µs.

## Packets: the node asks for gaps

A node with over 5,000 requests/s divides 8,000 packets a second among its active streams, and asks each for that gap, up to
3 ms. A caller that waits for its answer loses throughput by a gap, so a router must know which kind it has.

| How to tell | Verdict |
|---|---|
| Try both ways for 200 ms and compare rates, as [the store's beat](beat.md) does | Not built: handles that start together would all drop their gaps together, at the highest load |
| **See when in the gap the last call came** | Waiting callers all come early. It takes a dozen gaps to tell, and needs no trial without them |

At 50,000 requests/s on an 8-core machine, gaps cut the clients' CPU by an eighth and the nodes' by 1%. With 64 handles and the
simple mix, everything here and [the new store](own-store.md) together took 13,500 row operations per core-second to 25,900
at 100,000 requests/s. The reads' p99 rose from 5.9 to 8.0 ms: that is the price.

### Gaps that end together

Each router timed its gap from its last batch, so a late timer lengthened it, and sixteen routers woke a node at sixteen different times.
Gaps now end at their multiples on the wall clock. Single runs at 150,000 requests/s:

| Gap | Row operations per core-second | Reads' p99, ms |
|---|---|---|
| 2 ms | 36,600 | 6.4 |
| 3 ms | 38,300 | 7.1 |
| 2 ms, together | 37,500 | 6.4 |
| **3 ms, together** | 40,200 | 6.2 |

A node now divides 5,000 packets a second, in whole milliseconds up to four. We expected far fewer wake-ups, and they fell by a twentieth: most
come from syncs, handoffs and the runtime's own monitor. [Later](phases.md) it became 4,000 packets, and the busiest routers' gaps went out of phase again.

## Threads: polling against fewer of them

Both were built in `22dc006`; `331a6ee` removed the first.

- *Run to completion.* Each busy stream's reader became a coroutine, and one goroutine resumed them in turn once a millisecond,
  with `SO_RCVLOWAT` keeping the runtime's poller asleep. The store's loop and the log kept their own goroutines.
- *Follow the load.* `GOMAXPROCS` is set from the CPU used in each 20 ms.

Three alternating runs of 4 s a rate on a quiet 32-core machine, still on Pebble: 100,000 shipments, 1,500 ranges, 500 moves/s.

| Row operations per core-second; reads' p99 in ms | 70,000 requests/s | 140,000 |
|---|---|---|
| Neither | 15,100, 18,400, 17,700; 6.4–7.5 | 23,100, 25,700, 25,900; 11–14 |
| Polling | 21,300, 22,100, 22,200; 7.6–9.2 | 25,200, 28,800, 32,900; 16–17 |
| Polling, with gaps of only 1 ms | 17,900, 19,300, 18,300; 6.1–7.7 | 25,600, 29,400, 25,400; 9.7–12 |
| **Threads follow the load** | 16,400, 19,300, 21,100; 6.4–7.3 | 25,800, 30,300, 32,100; 12–14 |

Polling wins at the lower rate, but only by adding its wait to the client's, and the reads' p99 is what limits the rate. At equal
latency it gains less than the other, for three times the code. A fixed two threads gave 33,700 to 35,200 at 130,000 requests/s against
23,600 to 27,800 with twelve, with the transactions' p99 at 51 to 64 ms.

The first governor looked only at CPU time. On a machine shared with other work a starved node looks underused, so it now also adds
threads when goroutines wait. That was reasoned from one collapsed run, and its cost on a quiet machine was not measured apart.

## Handoffs

More than one read in a hundred meets a handoff, since a tenth of the moves are aimed at the hottest ranges. Such a read waited for
three batches in a row. Its redirect and its second try now go at once. A handoff that nobody waits for keeps to the beat. [So did most others](headline-cost.md#handoffs), for a long time.

## What did not help

| Tried, in single runs on an 8-core machine at 35,000 requests/s | Per core-second |
|---|---|
| Huge pages for everything | 12,100 against 11,900 |
| A heap small enough to stay in the processor's cache (`GOGC=50`) | 11,900 against 11,900 |
| Two threads on five cores, and the same on three | 13,700 and 17,300, against 14,500 |

The last row suggests that staying on one core matters more than the number of threads. It is the best lead that is left.

## Wrong guesses

- We expected packets to be most of the fixed cost, and gaps to remove it. The profile stayed flat, with every function about
  three times dearer than its instructions.
- We measured the first attempts on machines too small to be unsaturated, where nothing shows.
- The stall of 300 to 700 ms on a new machine was not found. The released code shows 26 to 77 ms at that rate with an ordinary
  client, whose own collections last about 15 ms three times a second; no run of ours had the long stall. It was
  [found later](client-tail.md#backlogs).
