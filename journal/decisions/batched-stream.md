# The batched stream, and the Python and Java clients

**The problem.** A request through gRPC or HTTP cost the nodes about eight times as much as one from Go: a call each, a second hop, and never the path that answers a get from memory.
And without the lock protocol, which each team would have had to write, a 30 ms transaction on a busy shipment lost 111 times and never committed.

## Where a transaction lives

| Option | For | Against |
|---|---|---|
| In the client, as in TypeScript, with `Lock` and `Txn` on the stream | Nodes keep no state | Locks, their renewal, moving the snapshot and reading one's own writes, once more in each language. TypeScript's copy has had ten bugs. Each commit needs an own ID, which makes it cross ranges |
| **In the node:** `kv.DB.Update` with a function that takes its steps from the stream | One copy of all that. The client learns a generated ID, so most commits stay in one range, and asking its status is final | A lost node costs a run. Open transactions take room on the connection's account |

Only the second was built. Such a function never reads early and is never replayed, since the node could not keep what the caller saw from coming to light (X8).
So a hot key's turn lasts a replication and a round trip to the client, and Go stays the client for the hottest keys.

The ID must be known before the commit is sent. A read for update brings it, since that key is a good anchor. Any other run asks for one, at the cost of a round trip.
Anchoring at the first key read would save that, but would send every commit through the range of, say, a setting that all read.

## Smaller choices

- **gRPC, and not a framing of our own.** The stream then passes the node's checks of role, scope and cluster, and its accounts, with nothing new. The cost is that Python's gRPC checks a server's host name and cannot check its role.
- **Hints name a node's number, and not its address.** A client thus connects only to what it was given, so proxies and certificates keep working. A large cluster's clients must list all nodes to save every hop.
- **Calls' IDs must rise.** A commit that came twice could otherwise commit the next run, with the last run's writes.
- **Scans go a page at a time,** so that resuming is no special case. Feeds keep their own call, since a node reads ahead for them.
- **Python is written once, as coroutines.** The blocking client runs them with a wait that blocks, so they never suspend, and needs no event loop.
- **Java does TLS with the JDK's engine.** Debian's Netty has no ALPN, and does not load Debian's own `tcnative`. This also lets it check the server's role.
- **A node speaks twice a second.** Without that, a caller that timed out in a key's queue could not tell its node from a dead one, and would end the stream under the transaction that has the lock.

## Figures

These are from a machine that was shared with about eight times more work than it had cores, so only the ratio of CPU times says much. None is from a quiet one yet.
`.ci/clients -v -run 'NodesCost|ClientsRates' -seconds 5` repeats them.

| The nodes' CPU for a request of the ledger mix: 3 nodes, 150 ranges, one run of 3 s | Go client | Stream |
|---|---|---|
| Offered 20,000 a second | 35.9 µs | 50.9 µs |
| Offered 80,000, which was more than the machine could do | 20.9 µs | 34.7 µs |

So at the same load the stream got 60 to 71% of the Go client's rate from a core of the nodes. The aim was half with each at its top rate, which this machine could not reach.
The stream's load came from a small client in Go that makes the same calls as the Python and Java ones.

Each client's own rate, in one process with 64 callers, on 20,000 keys of 200 bytes in one range; one run of 2 s each, with about five times more work than cores:

| Client | Gets a second | p50, p99 in ms | Read-and-write transactions a second | p50, p99 in ms |
|---|---|---|---|---|
| Java | 9,599 | 3.0, 35 | 2,150 | 28, 84 |
| Python, asyncio | 6,141 | 8.4, 28 | 922 | 63, 191 |
| Python, threads | 1,446 | 35, 139 | 633 | 100, 149 |
| TypeScript, over HTTP | 214 | 321, 486 | 188 | 348, 504 |
