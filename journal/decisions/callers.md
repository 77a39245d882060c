# Callers by name

## The problem

Credit is the same for each sender, so a program with sixteen connections got sixteen times the share of one with a single connection. An operator could not say that a
batch job matters less than the ledger, nor cap a partner. And one name could take all of a node's places for connections.

## Options

| Option | Why not, or what it does |
|---|---|
| Divide credit by name and priority | Only the Go client takes credit. HTTP, gRPC and the stream share the node's own router |
| A queue for each name before the workers | Cached gets and brief requests never reach the workers, and commits queue in the log |
| Stop reading a connection that is over its limit | Pings and the steps of begun transactions come behind |
| Refuse what is over the limit | A refusal costs as much as a cached get, and retries have a small budget |
| **Two token buckets for each name, where a call enters the node** | One for its rate, and one for its share. The same code serves every interface. A name's Go clients get credit for 0.2 s of the limit, so their excess waits in them |

The share is a level times a weight of 1, 16 or 256. The level falls while the node is loaded and rises otherwise. It has a floor, since a node is also loaded behind a failover.

## Figures

Simulated time, with a store that serves 2,000 gets a second, one at a time (`kvservice/callers_test.go`). The ledger has one connection. The batch job has sixteen, and offers
6,000 a second. Calls have a second each, and 3 s are measured after 4 s. A get takes 0.5 ms on an idle node.

| The batch job's rule | Ledger offers | Is served | Fails | Its p99, ms | Batch job is served | Runs |
|---|---|---|---|---|---|---|
| None | 1,000 | 122-124 | 88% | 8 | 1,810-1,819 | 4 |
| Low | 1,000 | All | None | 1.0-5.3 | 587-901 | 24 |
| Low | 4,000 | 1,882 | 53% | 6-9 | 117 | 16 |
| Normal | 2,000 | 971-990 | 51% | 6-7 | 1,010-1,029 | 16 |
| A rate of 300 | 500 | All | None | 1.0 | 300 | 1 |

The third and fourth rows are from before the last change below. Nothing was measured on real time, nor what a request pays once there is a rule: a lock for each call, or for each batch of gets.

What went wrong on the way:

- **Cutting from the last period's use** cut twice for one overload, since use is uneven. The batch job got 324 a second.
- **Growing by 5% a period, with bursts of 0.1 s,** overshot: the ledger's p99 was 12 ms in one run of five. Bursts are now 10 ms, and growth is 1% near the level that last loaded the node.
- **Taking that level from the last of several cuts** kept growth slow far below capacity, at 294-401 a second.
- **A read that was held back was hedged,** and followers served it from their own buckets: about 140 gets a second at a rate of 100. A name with a rate or low priority now gets no hedges.

## What stands in the way

- The level is cut only once the node is loaded, which is at 3 ms for a batch. So a neighbour's p99 can rise to about 5 ms, and does not stay within 1.5 times that of an idle node. A name of low priority [now gives way sooner](idle-cores.md).
- A node judges by its own load, and knows only the names that call it. A call over HTTP, gRPC or the stream that goes on to another holder has no name there, so its priority does nothing for that holder. It would have to travel with the request.
- Without any rule, credit is still shared by sender. Sharing by name would be the better default, once its cost on the request path is known.
- All row operations weigh the same, although a write costs far more than a cached get.
- Rules are in no backup, so a standby needs its own.
