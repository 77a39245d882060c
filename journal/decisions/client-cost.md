# What the Go library and its handles cost

Figures are single runs on four cores of a shared machine, unless they say otherwise.

## The library

`bench/backlog -cost 15000` compares a program with the same one whose calls only wait. The target for the difference is 6 µs a request, and it is 12.5 here. That includes real sockets, which the target leaves out.

| Of the 12.5 µs, by `perf` | |
|---|---|
| Sending, three quarters of it in the kernel, which on loopback also delivers | 2.4 |
| Receiving, and waking the callers | 2.4 |
| Transactions, which are 7% of the requests | 2.3 |
| Gets, beyond the wait | 2.3 |
| Growing stacks | 2.2 |
| Go's scheduler | 0.8 |

So one goroutine for batching, sending and receiving could save only a part of the last row.
We had the batcher receive too. It silenced its sockets with `SO_RCVLOWAT`, sent, slept for 0.7 ms and read them all. That cost 10 and 13 µs against 8, besides the wait, so it was dropped.

## Stacks

A get went 1,500 bytes deep before it waited, of the 1,100 that a new goroutine has. Most of that was copies of its reply, which now stays in the waiter, and its steps follow one another.
In an overloaded program, growing stacks fell from 16% of the CPU to 8%. At 15,000 requests/s no gain showed in the total.
Growing a transaction's stack once, as it begins, took that row from 9.8% to 7.6% and left the total the same, so it was dropped.

## Gaps

Counting the batcher's rounds showed that handles with independent callers spent a third to half of their time without [gaps](pacing.md), and more as their rests doubled.
An idle Go program sees its timers only once a millisecond, so its calls look early. With that allowed for, 24 handles kept their gaps throughout, and did 40,600 row operations per core-second against 37,700.

No node asks one handle for gaps, and at 50,000 requests/s it sent every 0.8 ms.

| A gap of 2 ms, unasked | Gain | Cost |
|---|---|---|
| After 8 calls | A third of the packets at that rate, and 73,500 against 63,700. The library takes about 1.3 µs less at 15,000 requests/s | Callers that wait for their answers and then think, or fan out, lose 15 to 40% |
| Only while the rate holds, by `pace.Governor` | The same for the library | They lose up to a fifth |
| **After 100 calls** | The same, from about 100,000 requests/s | Fewer callers than that never meet it |

## Many slow handles

A handle with 200 calls a second has nothing to put together, and it gives up [its gaps](pacing.md), since a lone call comes halfway through one on average.

The commit "Have slow handles send together" allowed for that, and held a slow handle's call until the next gap's end on the wall clock, so that a crowded node woke once for all.

| | Without | With |
|---|---|---|
| Row operations per core-second, from 70 handles at 200 requests/s to one node | 23,700; 25,000 | 32,300; 26,000 |
| Prompt transactions in `test/overload` over the capacity, with two cores for its 200 handles. It wants 0.28 | 0.06; 0.15; 0.19; 0.31; 0.44; 0.54; 0.71; 0.95; one shortened run gave no figure | 0.09; 0.09; 0.10; 0.20; 0.34; 0.41 |

So it was taken out, though perhaps wrongly. The three worst runs without it came later, and `72cf4eef`'s client also missed in two runs of seven on those cores.
In the bad runs, goroutines [piled up on a mutex](client-backlog.md#holding-back-stays-for-dear-calls).

The commit "Have slow handles that mostly read send together" spares that test's handles. It gained 16% below, and was taken out too: a request of five reads in a row would wait for five gaps.

## On an idle machine

Three alternating runs on 32 cores, of 4 to 18 s, with the simple mix. The host was busy in the first three of the six, and nearly quiet in the last pair. "After" has the smaller stack, the gaps and that commit, and the old `DB.Go`.

| | Before | After |
|---|---|---|
| The library's µs a request, on four cores | 23.2, 23.5, 21.8 | 23.9, 20.9, 19.8 |
| 200 handles at 40,000 requests/s, row operations per core-second | 17,800, 17,800, 18,500 | 18,500, 21,400, 21,600 |
| Their reads' p99, ms | 5.0, 6.1, 4.5 | 23.8, 7.2, 7.1 |
| 64 handles at 350,000; only the last pair was within the latency limits | 69,000, 74,000, 76,300 | 73,700, 74,600, 86,400 |
| One handle offered 350,000, and so far over the limits | 108,500, 111,000, 136,200 | 114,400, 124,800, 133,800 |
| The requests/s that it served | 237,000, 240,000, 283,000 | 232,000, 261,000, 280,000 |

That handle used four of its 20 cores, and the nodes 2.4 of 12. The likely bound is that its callers took turns in `DB.Go`, and all stood still after every 64 starts. They now wait only once 64 for each core have yet to run.
Starting functions of 2 µs from four cores then took 2.4 to 2.5 µs each, against 3.9 to 4.1, which was no faster than from one. The handle's new top rate has not been measured.
