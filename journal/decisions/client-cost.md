# What the Go library and its handles cost

Figures are single runs on four cores of a shared machine.

## The library

`bench/backlog -cost 15000` compares a program with the same one whose calls only wait. The library cost 13 and 16 µs a request at `72cf4eef`, and 10 to 15 once
the batcher wrote to the sockets itself, which is within the noise. The target is 6. Of the program's 26 µs, Go's scheduler takes 36%, mostly to wake and stop threads. System calls on sockets take 9%, and growing stacks 7%.

We had the batcher receive too. It silenced its sockets with `SO_RCVLOWAT`, sent, slept for 0.7 ms and read them all. That cost 10 and 13 µs against 8, besides the wait, so it was dropped.

## Many slow handles

A handle with 200 calls a second has nothing to put together, and it gives up [its gaps](pacing.md), since a lone call comes halfway through one on average.
A fast one gave them up for most of a run too. We guess that is because an idle Go program sees its timers only once a millisecond, so its calls look early.

The commit "Have slow handles send together" allowed for both, and held a slow handle's call until the next gap's end on the wall clock, so that a crowded node woke once for all.

| | Without | With |
|---|---|---|
| Row operations per core-second, from 70 handles at 200 requests/s to one node | 23,700; 25,000 | 32,300; 26,000 |
| Prompt transactions in `test/overload` over the capacity, with two cores for its 200 handles. It wants 0.28 | 0.06; 0.15; 0.19; 0.31; 0.44; 0.54; 0.71; 0.95; one shortened run gave no figure | 0.09; 0.09; 0.10; 0.20; 0.34; 0.41 |

So it was taken out, though perhaps wrongly. The three worst runs without it came later, and `72cf4eef`'s client also missed in two runs of seven on those cores.
In the bad runs, goroutines [piled up on a mutex](client-backlog.md#holding-back-stays-for-dear-calls). It deserves another trial on a quiet machine.
