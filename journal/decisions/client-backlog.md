# A client that is short of cores

## The problem

[One pause grew into seconds](client-tail.md), or never ended. `bench/backlog` shows it with an ordinary program: a goroutine and a deadline for each request.
On one core of a shared machine, `72cf4eef`'s client collapsed at 75% of its top rate before it was even paused, to 400 answers a second with 1.2 GB.

Go has no priorities. A handle's goroutines wait behind all callers, and sockets are looked at only every 10 ms while any goroutine can run.
The client then held new calls back, which saved nothing: each had its stack already, and now kept it.

## What was chosen

| Part | Why |
|---|---|
| Any goroutine may write a connection, or take in what has come, without waiting (`network/socket`) | Callers are the only goroutines that are sure to run. TLS keeps its state over a temporary error from below, so it needs nothing more. We had thought that it could not be done |
| A swamped process fails a new call at the library's door | It has no waiter yet, and its stack has not grown |
| `DB.Go` waits once 64 goroutines for each core have yet to begin | That follows the cores with no number to tune. A fixed bound of a few thousand would fill up with calls for one dead node within a tenth of a second |

Earlier trials showed that helping alone and not holding back alone each gain nothing. Both together recovered at 50% of the top rate, and not at 75%.

## How much to serve while swamped

Two cores were offered 1.5 times their top rate for 8 s. Four such clusters shared a 32-core machine whose host was busy. Three runs each:

| Swamped after | Served in each lap | Answers, as a share of the top rate |
|---|---|---|
| 1 s | 2 ms, and 256 calls a core | 31, 32, 35% |
| 0.5 s | The same | 38, 41, 70% |
| 1 s | 10 ms, and 1,024 | 44, 47, 53% |
| 0.5 s | The same | 42, 46, 75% |

We first chose the third, and [later](#a-short-queue) nearly the second. A first version had only the time. A lap often begins
with the program's own loop, which used all of that up, so 3% were served.

## What limits it

A failed call is not free. The program has made a goroutine, a context and a timer, and once 10,000 of those queue, each is cold in the caches. We expected 2 µs, and it was 3.5 to 6,
against 7 to 10 for a call that is served. So at 1.5 times the rate, the calls that fail take half of the cores, and no library can help that. A cold queue also runs at only about 70% of the top rate.
At 75%, each collection after the pause can therefore start a new backlog, which is failed in turn. Only waiting before the goroutine avoids both.

## Holding back stays, for dear calls

The first version held nothing back. It passed `bench/backlog` and failed `test/overload`, whose 200 handles send half transactions, with a packet for nearly every call.
Such a call costs ten times as much to serve as to park. Laps grew until goroutines piled up on their parent context's mutex. Go 1.26 walks all of a mutex's
waiters whenever it shrinks the stack of one, so `runtime.adjustsudogs` took half of the CPU. Single runs, with two cores for the clients:

| Three times the load | Prompt transactions a second | 5 s later |
|---|---|---|
| `72cf4eef`'s client | 4,900 | The old rate |
| Nothing held back, and every caller helps | 650 | Nothing |
| Every 32nd helps, and a process that is behind stays swamped | 410 | The old rate |
| **That, and dear calls are held back as before** | **6,500** | The old rate |

Telling them by their rate alone was not enough. Four handles that share the nodes' cores then kept 800 prompt transactions a second, against 3,100 before. So the share of reads counts too.

At first the door failed no dear calls, since their windows would take the backlog for ended. That was reasoned, and [wrong](../bugs/1602-tests-on-a-starved-machine.md).

## A short queue

With those settings, a program that bounds nothing kept 15 to 61% of its top rate. Printing each step showed three causes.

- **Serving 10 ms of each lap keeps the queue cold.** Laps stayed at 30 to 80 ms, with thousands of goroutines. A failed call then took 6 to 7 µs against 13 for a served one, nine tenths of it in the program's own code.
  A door that let a fixed 45% through from the first moment had no such queue, and kept 57%.
- **Each served get had its stack copied.** Go sizes new stacks by the mean at the last collection, and goroutines that have yet to run pull that down to 2 KiB. [A get now fits](client-cost.md#stacks).
- **What is not failed at first must be failed later.** A second of judging left arrears that took 2 to 3 s of failing nearly everything. So a process is now judged in 0.6 s. The price is that a backlog which would have gone in 0.6 to 1 s now fails calls.

Whole runs on a shared machine differed by a factor of two, so one overloaded process took four rules in turn, a second each:

| Served in each lap | Served a second, with a whole core | With about three quarters of one | Mean lap, ms |
|---|---|---|---|
| 10 ms, and 1,024 calls | 47,300 | 41,500 | 16 to 17 |
| **3 ms, and 256** | **58,700** | **40,000** | **5 to 7** |
| 1 ms, and 128 | 45,700 | 35,100 | 5 |
| An even share, regulated for laps of 2 ms | 60,800 | 33,800 | 3 |

The regulated share went on failing calls for a second after a backlog had gone. A program whose own work makes its laps long gains nothing by the smaller allowance, so it gets the larger one after 3 s.

## Where it stands

A program that bounds nothing, before and after [the short queue](#a-short-queue). These are three alternating runs on an idle 32-core machine, whose host grew quieter from each to the next.
Both targets are met by the median, and still missed on the quietest host.

| | Before | After |
|---|---|---|
| Offered 1.5 times its top rate for 8 s, on one core: the share of that rate kept | 46, 57, 43% | 80, 56, 32% |
| The same on two cores | 52, 54, 58% | 79, 67, 41% |
| Their top rate, requests/s | 154,000, 150,000, 154,000 | 139,000, 202,000, 199,000 |
| Paused for 1 s at 75%, on one core: back in, s | 5.5, 2.0, 8.5 | 3.5, 1.5, 8.5 |

With `DB.Go`, on one core of a shared machine, it was back in 2.5 s, and once not in 5. No call failed. Offered three times its top rate, it kept all of it, in 37 MiB.
