# A backlog that slows its own service

## The problem

Two runs of [the main job](features-cost.md#an-even-pace-and-a-higher-rate) at 280,000 requests/s fell behind for good while the host took 2 or 3 cores.
We paused the nodes of a smaller cluster for seconds, stopped them in spells of 10 to 30 ms, logged each period of their regulators, and profiled nodes and clients.

**Two loops were found and mended. The collapse at full size was not run again, so we do not know that they were all of it.**
Every lasting collapse at the small size had clients that were short of cores, or a machine that was.

## Stale routes

A call chose its node before it waited for credit. The main job moves each lease every 3 s, so after a wait of 1 s about a quarter of the calls would go to the wrong node.
Each was redirected, and then sent at once in a packet of its own, with the overdraft of a begun transaction. So a longer backlog made each call dearer.
Beyond 3 s of waiting the client sweeps its queues, and decoded a route for each waiting call. That took 17% of a collapsed client's CPU.

A call's route is now checked at its turn. If the lease has left, it takes the first place among the new holder's new calls, in an ordinary batch and within the credit. The check decodes nothing.

## Credit that forgot its senders

A sender tells its use only when it sends, and one without credit sends nothing. So a period in a stall looked idle. A cut then started from one call, whatever the credit had been,
and the throughput by which cuts are judged was forgotten. The use that was told now lasts, with a half life of 0.4 s.

The package's model got a node with a backlog, whose answers are held up half of the time. That takes none of its capacity, of which it served these shares, in %:

| Mean spell, ms | 30 | 60 | 120 | 240 |
|---|---|---|---|---|
| Before | 72 | 63 | 56 | 58 |
| Keep the best throughput after a cut that lost some | 72 | 63 | 56 | 59 |
| **Remember the use** | **83** | **79** | **75** | **64** |
| Both | 89 | 86 | 78 | 66 |
| Both, put the credit back at once, and tolerate 0.4 s meanwhile | 91 | 90 | 80 | 70 |

"Keep the best throughput after a cut that lost some" was reverted for what it did in `test/overload`. These are three runs each, side by side on four cores of a busy machine.

| Three times the load | Prompt transactions a second | Runs that failed |
|---|---|---|
| Before | 3,722; 1,211; 5,487 | 1 |
| **Remember the use** | **5,575; 4,982; 5,896** | 0 |
| Both | 2,094; 1,950; 5,655 | 1 |

## Together

Three nodes on two cores were offered 200,000 requests/s of the ledger's mix by four handles for 12 s, with 130 moves a second among 400 ranges. The machine was busy, so the gain is within the noise.

| Answered a second, in turn | | | |
|---|---|---|---|
| Before | 72,900 | 80,700 | 93,800 |
| After | 86,800 | 78,700 | 98,000 |

## What stands in the way

- Commits of over 0.2 s cut credit whatever their cause, and cached reads share that window.
- A node whose timer is late accepts a loss of 40% of its throughput.
- A client without the cores for its rate is slower still with 16,384 calls waiting, since its collector visits them all.
- **Wrong guess:** that [the fleet's change of credit](credit-on-a-fleet.md) was the cause. Both loops are older.
