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

- **gRPC, and not a framing of our own.** The stream then passes the node's checks of role, scope and cluster, and its accounts, with nothing new. The cost is that Python's gRPC cannot check a server's role, and so [does not do the TLS](../bugs/760-python-trusted-any-role.md).
- **Hints name a node's number, and not its address.** A client thus connects only to what it was given, so proxies and certificates keep working. A large cluster's clients must list all nodes to save every hop.
- **Calls' IDs must rise.** A commit that came twice could otherwise commit the next run, with the last run's writes.
- **Scans go a page at a time,** so that resuming is no special case. Feeds keep their own call, since a node reads ahead for them.
- **Python is written once, as coroutines.** The blocking client runs them with a wait that blocks, so they never suspend, and needs no event loop.
- **Java does TLS with the JDK's engine.** Debian's Netty has no ALPN, and does not load Debian's own `tcnative`. This also lets it check the server's role.
- **A node speaks twice a second.** Without that, a caller that timed out in a key's queue could not tell its node from a dead one, and would end the stream under the transaction that has the lock.

## Figures

[The manual](../../docs/thin-clients.md#speed) has the method, and each client's own rate. The aim was half of the Go client's rate from a core of the nodes, each at its top rate. It is missed, at 38%.
These are the nodes' µs for a request in all three runs. A star marks a run beyond the latency limits.

| Requests/s | Go client | Stream | Go's median over the stream's |
|---|---|---|---|
| 50,000 | 32.4; 30.8; 28.8 | 79.9; 79.8; 79.2 | 39% |
| 100,000 | 19.2; 19.3; 18.7 | 44.5; 44.4; 44.1 | 43% |
| 150,000 | 17.4; 16.2; 16.7 | 32.5\*; 33.0\*; 32.6\* | 51% |
| 200,000 | 14.0\*; 13.4\*; 13.3\* | 31.2\*; 31.0\*; 30.8\* | 43% |
| 250,000 | 12.6\*; 12.6\*; 11.8\* | 28.4\*; 32.1\*; 26.1\* | 44% |

An earlier run on an overloaded machine gave 60 to 71% at equal loads, and misled us.

Two things stand out, and neither has been profiled or tried:

- The stream keeps 4.0 cores busy at 50,000 requests a second, and only 4.9 at three times that. So most of its cost goes by the message, and not by the call.
  Nothing paces its messages, and each wakes four goroutines in turn.
- At 150,000 its reads' p99 is 11 to 36 ms, but its transactions' is 130 to 600. That fits a hot key whose turns last a replication each, as above.
