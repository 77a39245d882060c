# Seeds that repeat

## The problem

A seed fixed the simulator's faults and load, but not Go's own choices. Seed 86 passed in every run of ours, failed in CI, and then failed 20 of some 400 runs ([900](../bugs/900-adds-out-of-real-time-order.md)).
Earlier bugs, such as 268, were fixed without ever coming back. So a pass said little about the next run, and a fix could not be tried on the run that failed.

## Options

| Option | |
|---|---|
| Repeat each seed | Finds a bug of one run in 20 at 60 times the cost, and still brings back no failure |
| A scheduler of our own, as in `test/sim/rules` | Exact, but gRPC and the real nodes could not run on it |
| **An edited copy of the runtime, through `go test -overlay`** | Some fifteen edits of a line each, which a new Go may need redone. An edit that no longer fits stops the build. Nothing else is built with them |

## What had to be fixed

Two runs printed each switch of goroutine, and the first line that differed pointed to the next cause.

| After fixing | Runs of one seed |
|---|---|
| Random numbers, `select`, equal timers, preemption, the collector's start | Differed within 8 simulated seconds, all four seeds |
| The order of pointers in maps, which `context` uses for its children | Differed later, all four |
| `crypto/rand`, and numbers drawn during a collection | Still differed in five seeds of six |
| `select` locks channels by address, and so starts their timers in that order | 17 seeds of 48 differed in three runs |
| Pointers inside small keys; names taken by goroutines on real time | 3 of 32, in two runs |
| Hash seeds made at start-up depended on how many threads had begun | 1 of 32, in three runs; 1 of 10, in twelve |

The last cause was not found. It shows as a client's call taking one of two paths.

## What it costs

A run takes about 3 s of CPU and 270 MB. One goroutine runs at a time, and none is interrupted, so races between threads are left to the seeds that `go test` and the race detector run.
CI used to try new orders each time that it ran. It now does so only when the code changes, so new orders must come from new seeds.

## A wrong guess

A mutex goes by real time in handing itself to a starved waiter. Fixing that changed no run that we compared.

## The other tests on simulated time

About 750 tests of whole clusters run under `test/simulate`, and CI ran each twice in an order of Go's choosing. Their disks are in memory, so the same runtime serves them. Each run prints one last random number, by which two were compared.

| After fixing | Tests whose two runs differed |
|---|---|
| The runtime, the date, `crypto/rand`, and a temporary directory for each test | 260 of 732 |
| Ports, which came from the kernel, and decide which node is asked first | 6 of 659 |

I did not trace those six. Under the race detector, Go shuffles its queues with numbers that belong to the thread, and the comparison of seeds failed. With that off, three of three repeated.
One test then took 77 GB: gRPC retried a closed connection for ever, since nothing interrupted it to let the reader see the close. A goroutine now loses its turn after making 20,000 channels (that loop draws no random number, which I counted first), and `test/watchdog` ends a process at 12 GiB.
Plain `go test` still tries a new order each time.
