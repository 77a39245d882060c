# The reads' tail was the client's

## The problem

The reads' p99 capped the main job at 70,000 to 110,000 requests/s, with the nodes far from full. Figures here are single runs of
a few seconds on a shared 32-core virtual machine, with the nodes on 8 cores and the load on 10, unless they say otherwise.

A throwaway build stamped each read at every stage. This is the ledger mix from 16 handles at 150,000 requests/s, at `fb5fb21`:

| p99, ms | Until its goroutine is started | Until that runs | In the gap | At the node | Until it is woken | In all |
|---|---|---|---|---|---|---|
| Default collections | 8.6 | 5.9 | 4.2 | 6.1 | 1.5 | 18.5 |
| None | 1.1 | 0.8 | 3.1 | 3.6 | 0.3 | 6.3 |

A goroutine that allocates during a collection must first mark 64 KiB. Each request has a new one, so the process stands
still for as long as marking takes. That was 21 ms, two or three times a second.

## What there was to mark

| | Then | Now |
|---|---|---|
| Dead goroutines. Go keeps each one that it has made, and visits them all through one counter, at about 0.2 µs each on any number of cores | 33 to 50 MB, from the first second's backlog | See below |
| Decoded routes | 12 MB in 190,000 objects | A call's first copy goes by an undecoded hint, and a page keeps four decoded |
| The workload's record | Two or three objects for each written shipment | No pointers |

With no backlog in its past, a collection now takes 3 to 5 ms. A request leaves about 1.0 KB, of which the value is 0.3 and the
workload's own context, key and goroutine 0.3. We also took the map out of the sessions, and reuse a transaction's messages.

## Backlogs

So one backlog spoils a process for good, and there were three.

- **The first second.** The first few hundred random reads touched every huge page of a node's cache, at 2 ms each, on the streams'
  readers. That was 200 to 700 ms of stall at any rate, which fits the one once seen on newly booted machines. The memory is now
  fetched in the background. On such a machine, the first second at 200,000 requests/s then had a p99 of 22 and 26 ms. On a third,
  whose host was overcommitted, it still collapsed.
- **The search for the highest rate,** which goes on until it has swamped the store. Its trials now keep few requests in flight.
- **The main job's own faults.** A kill leaves up to two thirds of a second's requests as goroutines. A lower bound on those would have
  changed what the cluster meets after a fault. Handles stand for separate programs, so `--processes` makes them so.

| Ledger mix with lease moves, 1.5 M shipments, on a quiet machine with 20 cores for the load; reads' p99 in ms | 100,000 | 200,000 | 250,000 | 300,000 | 350,000 |
|---|---|---|---|---|---|
| 16 handles in one process | 6.9 | 14.1 | 12.7 | 12.0 | |
| In 16 processes | 6.6 | 6.2 | 7.0 | 8.4 | 15.7 |

A window also looked at all its waiting calls on every tick, under its session's locks. With 190,000 that took half of the time.

## What is left

**Above about 200,000 requests/s in one process, a pause of 100 ms grows into one of 2 s.** A profile and a trace suggest why. Each new goroutine needs a fresh stack, whose
page fault Go takes under one lock, so they start more slowly than they fall due. The sessions' readers wait behind them in the
run queue, so few end and free a stack. It stops when the program's own bound is reached. None of these changed it:

| Tried, pausing the client for 100 ms at 220,000 requests/s | Reads' p99, s |
|---|---|
| As it is | 2.0 in four runs |
| Holding new calls back only after a whole second behind | 1.8 to 2.1 |
| Never holding them back | 1.9 |
| That, with 4 or 100 times the credit | 0.5 to 2.2 |

At `5da74b7`, one handle at 200,000 or 250,000 requests/s had such a backlog in five of six runs of a minute. What began them was not traced. Sixteen
processes had none in three runs at 350,000.

Letting callers read the socket themselves is [a part of the cure](client-backlog.md).

Ending a gap early for a burst, as follows a collection, gave p99 of 10.2 and 10.8 ms against 10.4 and 13.1. The time that late
reads spent in gaps did not change, so it was dropped.

## Another program

A second driver has four handles, 24 ranges, a timeout on each call and 5% transactions. Each version ran against its own
nodes, three times in turn for 2 s at 200,000 requests/s.

| `fb5fb21`, and then this | CPU for each request, µs | Reads' p99, ms |
|---|---|---|
| A goroutine for each request | 20, 25, 23; 17, 50, 18 | 4.1, 5.8, 5.5; 5.0, 2,997, 5.4 |
| 2,048 workers | 20, 27, 24; 19, 24, 22 | 5.3, 9.6, 7.3; 6.4, 7.8, 6.3 |
| A goroutine each, and a heap of a million linked objects | 18, 20, 21; 19, 21, 14 | 12.5, 15.3, 13.8; 15.0, 23.0, 11.1 |

It has few routes and no record, so it gains a little CPU and no latency. One run fell into the collapse above. At 20,000 requests/s its p99
rose from under 2.1 ms to about 2.9, as the nodes now ask even a few handles for gaps. A program's own heap is its own tail.

## Callers that wait

Sixteen callers that each commit through a handle of their own come back late in a gap, so [their timing](pacing.md) did not give them away.
They made 8,400 to 9,900 commits a second in four runs, and 10,300 and 10,900 without gaps. A router now also gives gaps up when the number of
its calls under way never changes. That made 9,900 and 10,500, against 9,900 to 11,700 at `e96c8f4`. With 64 callers the difference was noise.

## Wrong guesses

- We expected garbage to be the cause. It decides how often the process stands still, but the live heap decides for how long.
- More cores for the client did not shorten collections. On a quiet machine, one handle at 200,000 requests/s had 6.6 ms on 10 cores and
  9.7 to 13.3 on 20.
