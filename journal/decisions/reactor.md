# One reactor for the data path

## The problem

At machine size a request took 32 µs of the nodes' CPU. A goroutine for each stream, lane, loop and timer made 30,000 wake-ups a second at
any rate, at about 60 µs each. A commit waited for the store's [beat](beat.md) three times, and a hand-over seven.

## The roofline

Built from measured primitives, it is about **1.2 cores and 4 µs a request**, or 150,000 row operations per core-second at 240,000 requests/s.
The fixed part is 16,000 exchanges with clients a second, the syncs, the peers' packets and the events. We remain far above it.
This is one profile of the reactor at 120,000 requests/s from three handles, with 200 moves/s, before the lobby and the longer beat. The machine had other work, and no compaction ran.

| µs for each request | Measured | Floor | Where the rest goes |
|---|---|---|---|
| Gets | 2.9 | 1.6 | Misses of the row cache take 1.5, and finding the range 0.3 |
| Timelines | 1.0 | 0.25 | A seek and a block for each run |
| Transactions' reads, evaluation, decoding | 2.6 | 0.3 | A request, a call, closures and a response for each |
| Peers' messages, and prepares in them | 1.3 | 0.2 | Eight messages for an entry, counting both ends |
| Raft, the log's memory, ticks | 2.0 | 0.4 | Five or six visits to replicas for an entry |
| Applying and answering | 2.5 | 0.5 | Inserts take 1.1: three or more for a commit on each replica |
| Sockets, in the kernel | 3.5 | | |
| Syncs | 1.6 | | |
| Sleeping and waking | 3.8 | | Three in five of the goroutines woken were for lease moves |
| The rest | 2.2 | | |

No function of Waybill's has over 1.5%. So what is left is the number of steps in a transaction, and not any one of them.

## What was built

- **The reactor** polls the sockets with its own epoll, and runs streams, loops and timers as tasks. A stream keeps its goroutine, which *lends* the
  socket to the reactor, and takes it back for whatever may wait: a large frame, a ping, a slow reader. So each rule of admission stayed as it was.
  Simulated connections run the same functions on that goroutine. Heartbeats stay outside, so that no load delays them.
- **The beat paces only syncs and packets.** Loops handle an event when it comes, so a commit waits for one sync's beat and half a packet's.
- **The lobby** keeps the calls that meet a handoff, which each had a goroutine and a timer. A transfer no longer goes to a worker, and the directory hears of moves in batches.
- **A steady replica lies together.** Its lists, bounds and members are within it, and are fetched by prefetch instructions. Messages are encoded as they are made.

## All together

The ledger workload at machine size with everything running but the restores, at 300,000 requests/s for a minute, from 16 processes. The commit before and this one ran
in turn, three times each, on an idle 32-core machine. One run of the old code, on an overcommitted host, did not end in 170 s. No answer was wrong.

| | Before | With the reactor |
|---|---|---|
| Row operations per core-second | 37,439; 40,056 | 44,544; 43,376; 43,106 |
| Reads' median, ms | 3.7; 3.5 | 3.9; 4.0; 3.8 |
| Reads' p99, ms | 2,212; 23.9 | 10.0; 11.4; 10.7 |
| Transactions' median, ms | 23.7; 18.9 | 16.2; 16.8; 15.8 |
| Transactions' p99, ms | 2,392; 116 | 40.5; 47.1; 49.7 |
| Failed requests | 8,008; 0 | None |

So the tail is far shorter, and a core does about a tenth more. The reads' p99 is still just over its limit at this rate, so these runs are no headline, and the target of 100,000 is far off.
With only lease moves, in single runs of 10 s at 360,000/s before the lobby, the transactions' p99 fell from 69 to 32 ms, and CPU by 2%.
Two small clusters side by side on a busy machine used the same CPU at 300 requests/s, 15% less with the reactor at 3,000, and 17% less at 20,000 under TLS. Those are single runs.

## What each gained by itself

Whole runs drift by 10% from one to the next. So one cluster switched between variants every 100 ms, and each variant's samples were divided by those of the
engine's reads, which none of them touches. That resolves about 2% of the whole, and less within one part. The rate was 70,000 requests/s from six handles, with 300 moves/s.

| Change | Nodes' CPU | Cost, and verdict |
|---|---|---|
| The reactor alone (one whole run at 240,000/s, between two of the old code) | −3%, within the noise | Reads' median 3.7 ms for 3.1; transactions' p99 29 for 32 |
| The lobby, with batched news | −3%; −6% in a noisier run | Kept |
| Syncs 3 ms apart for 2, and packets 1.9 for 1.25 | −3% | 1 ms more at the transactions' p99. Kept |
| Prefetch instructions for plain loads; for no prefetching | −1%; −4% | Kept |
| The replica's layout | Not told apart from that | Kept |
| Replication's tasks take turns with requests (240,000/s) | Within the noise | Transactions' p99 25 ms for 27. Kept |
| A second runner naps on its own thread, and does not end at once (240,000/s) | Within the noise | Kept on reasoning alone, and [dropped once measured](write-path.md) |
| Pools for all messages | −0.4% | Each message needs an owner. Dropped |
| The log's goroutine sleeps on its own thread | None | Dropped |
| An idle runner ignores its sockets for 0.4 ms | −3% | Reads wait for it, and they set the top rate. Dropped |
| Loops gather events for 1 ms | −1% | 3 ms more at the transactions' p99. Dropped |
| Spinning for 0.3 ms; urgent work that keeps a gap | None | Dropped |

How long tasks wait before another runner joins trades CPU for latency. These are single runs at 240,000 requests/s, and we chose 0.5 ms. [A finer measurement](datapath-cost.md) later chose 1.

| | Row operations per core-second | p99 of reads and transactions, ms |
|---|---|---|
| 0.3 ms | 50,200 | 6.8, 23 |
| 1 ms | 48,700 to 53,900 | 7.9, 29 |
| 2 ms | 56,500 | 8.6, 33 |
| 1 ms, with one reactor for requests and one for replication | 47,900 | 7.5, 23 |

## Wrong guesses

- A patched runtime that woke fewer threads had gained 21% at a third of the load, and we expected that of the reactor. At full load
  a node needs two threads anyway, and the cost of each request, about 18 µs by the slope, outweighs the fixed cost.
- We expected allocation to matter. All of it is 5%, in dozens of places of 0.3% or less.
- A lease move looked cheap in the profile, because Go's scheduler is charged for the wake-ups. Only a trace showed ten for each move.
