# How long to wait for a batch

A packet costs wake-ups at both ends, and a commit that arrives alone also costs a turn of an event loop and a
sync. [Routing](routing.md) tells how the client's rule was found: after a batch of eight, hold the next until
it is as large, for a limited time. At the time package `pace` applied that rule to requests, to responses that come
late, such as commits', and to Raft messages. A lone caller never makes a batch of eight, so it never waits. [Nor, now, do many callers that wait for their answers](rounds.md).

The question here is the limit. Commit 6e20266 has 1 ms, and aeb893a replaces it with 2 ms and doubles the
largest batch that is held and a worker's share. Figures are medians and ranges of three alternating runs on a
quiet 32-core AMD EPYC virtual machine, with the nodes on 12 cores and the simple mix.

| | 1 ms | **2 ms** |
|---|---|---|
| 150,000 requests/s, 300,000 rows, the limit alone changed: row operations a core-second | 27,800 (27,600-29,100) | 34,800 (32,400-36,800) |
| 250,000 requests/s, 1 M rows: row operations a core-second | 32,000 (30,100-32,700) | 36,600 (34,500-37,400) |
| There: read p50, ms | 1.9 (1.9-2.5) | 3.1 (3.1-3.5) |
| There: transaction p50, ms | 6.7 (6.6-8.3) | 9.3 (9.3-10.2) |
| There: runs in which calls failed for overload | 2 | 1 |
| `BenchmarkShapes/Get`, 1 caller, µs a call | 75 (71-1,526) | 62 (46-63) |
| 16 callers | 19.1 (19.1-20.3) | 20.2 (19.6-22.4) |
| 64 callers | 10.3 (10.1-10.3) | 13.4 (11.9-13.6) |
| 1,024 callers | 2.5 (1.9-2.6) | 2.3 (2.2-3.5) |

So 2 ms saves an eighth to a fifth of the nodes' CPU. It adds a millisecond to the median read under load, and
takes a quarter of the throughput of 64 callers in a closed loop. The outlier of 1,526 µs was not explained.
Longer limits were not tried. Read p99 was over 10 ms in all these runs, with either limit. That was later
traced to garbage collections in the load generator.

## Across machines

Three nodes on four-core virtual machines and the load on a fourth: 100,000 rows, the simple mix at 60,000
requests/s, three runs of 5 s in turn. The build was e7077aa's request path, with only the client's limit changed.

| Limit | Row operations a core-second | Read p50, ms | Read p99, ms | Transaction p50, ms |
|---|---|---|---|---|
| None | 28,600 (27,400-29,300) | 2.0 | 4.0 | 9.0 |
| 1 ms | 36,700 (35,800-36,900) | 1.6 | 3.2 | 9.0 |
| **2 ms** | 46,000 (36,900-46,600) | 2.3 | 4.2 | 10.6 |
| 4 ms | 43,200 (38,400-51,800) | 3.5 | 6.1 | 12.9 |

Not waiting at all is slower than waiting 1 ms, as well as dearer. Among three nodes,
4 ms bought nothing that can be told from the noise.

## Many nodes

With 30 nodes a client had only a few calls for each in 2 ms, so no stream ever saw a batch of eight, and none was
held. Since 126728f the rule applies to a router's calls together: all its streams send in one round. A round that
goes to eight nodes or more may wait 4 ms, and its batches tell the nodes that another will follow, so that commits'
answers go with that one's instead of in packets of their own.

On 30 two-core virtual machines with three clients and the ledger mix, in single runs before and after that commit,
which also made [gets cheaper](request-path.md):

| | Before | After |
|---|---|---|
| Packets that a node receives a second, at 300,000 requests/s | 10,000 | 6,000 |
| Nodes' cores at 200,000 requests/s | 20.3 | 18.4 |
| Read p99 there, ms | 26 | 15 |

## Hot keys

The hottest key takes 1.3% of the writes, one at a time, and each hop's hold would be inside its lock. So a
locking read that others queue behind is marked, and its answer, the transaction's later requests and their Raft
messages all leave at once. Such a batch does not count as a sign that the load has fallen.

That key still sets the limit. At 350,000 requests/s the nodes kept up, with read p99 of 30 to 37 ms, but
transaction p99 was 0.5 to 1.4 s.

## The garbage collector

A node has about 40 MB of live heap, so at `GOGC=400` it collects often. Commit 17c3c8e gave a busy node
room for five seconds' garbage, up to 512 MiB. At 200,000 requests/s that made 33,900 row operations a
core-second (33,300-34,000) against 34,000 (33,300-35,600), and took about 150 MiB more. Commit 4d3af54 removes it.

## Many keys, scans and large values

`GetMany` took a round trip for every 64 keys, and now sends 512 at once. A scan now fetches its next page while
the caller reads the last. `BenchmarkShapes` in `internal/client/kv` ran three times in turn at the tag `baseline` and
at 51b2e85, on a machine with a load average of 140 to 190, so only large differences mean anything.

| Milliseconds | Before | After |
|---|---|---|
| `GetMany` of 1,000 keys | 19, 20, 24 | 5.5, 7.0, and an unexplained 772 |
| A scan of 100,000 rows | 244, 279, 351 | 132, 175, 177 |
| `Put` of 1 MiB | 27, 67, 89 | 26, 46, 53 |
| `Get` of 1 MiB | 4.9, 13, 21 | 2.7, 6.4, 8.1 |
