# Keeping stalled calls apart

## The problem

On [the fleet](../measurements/fleet-main-job.md), one slow or paused node seemed to delay every request. We blamed the 16,384 places of `DB.Go`, which all nodes share.
That was one cause of three. The second showed when a program that bounds nothing was delayed too, and the third only on real cores.

| Cause | What was chosen |
|---|---|
| A client asks a healthy node to forward a call whose holder is silent. That node needs 0.4 s to find the same, and the forwarded calls took all its credit | One call goes first, as a *scout* |
| Stalled calls filled the places | Each gets a spare place, up to 65,536 |
| A stalled get decoded its route, asked two nodes, and doubled its stack. Collections then took up to 240 ms, and held up the program's loop | One get for each range does that, as its *lookout* |

The simulator had nine nodes in three zones, 2 ms round trips, and one handle with 72,000 requests a second, 7% of them transactions.
Each cell is one run's p99 of the gets for healthy nodes, in the worst second, in ms. It is 3 when calm.

| Paused | Started by | Before | With scouts | And spare places | And lookouts |
|---|---|---|---|---|---|
| A node | `go` | 396 | 29 | | 4 |
| A node | `DB.Go` | 378 | 23 | | 3 |
| A zone | `go` | 414 | 63 | | 18 |
| A zone | `DB.Go` | 1,066 | 862, with the spare places that failed | 69 | 18 |

`bench/stall` had nine nodes on three cores, and 40,000 requests a second from two more. The machine was shared and full.
These are three alternating runs, and the p99 of the requests for healthy nodes during a pause of 6 s. It was 6 to 20 ms beforehand.

| | Before, ms | After, ms | Memory before, MiB | After |
|---|---|---|---|---|
| A node, with `go` | 82, 174, 76 | 15, 46, 150 | 147 to 151 | 86 to 94 |
| A zone, with `DB.Go` | 509, 392, 572 | 47, 20, 90 | 232 to 245 | 180 to 188 |

Without lookouts, the second row had 482 to 1,014. Requests for the paused nodes took 1.6 to 1.9 s in all of these runs.
Three nodes on one core that were offered 300,000 a second through `DB.Go` left the program with 232 MiB, before and after.

## What was not chosen

| Option | Why not |
|---|---|
| Places for each node | `Go` does not know which keys its function will use |
| Failing stalled calls | `Go` promises that none fails before its context ends |
| A larger bound for all, or one that grows while most functions return soon | Any lasting overload would fill it |
| Spare places that follow the count at once | Tried. Calls that go from node to node are not counted, so the places vanished in the midst of a stall |
| A share of the credit for forwarded calls | Their queue would need its own rules for overload |

## What it costs

A long stall can now leave five times as many goroutines, and [Go's collector visits them ever after](../../internal/programs/workload/README.md). So can a lasting overload of a single node.
Once `Go` has had to wait, as after a pause of the program itself, it gets no more spare places until it has caught up.
The price of the accounting for a call that is served at once was not measured.
