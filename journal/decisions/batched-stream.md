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

## Gaps

At first the stream kept 4.0 cores busy at 50,000 requests a second, and only 4.9 at three times that. So most of its cost went by the message, each of which wakes four goroutines in turn.
The Go client leaves gaps between its batches. Each thin client could too, but each would then need the rule that spares callers who wait for their answers.

So the node leaves the gaps, by not reading a busy socket for 2 ms (`pace.Intake`). It sleeps below gRPC and TLS, since a pause further up would still wake gRPC's reader for each packet.
Asleep, it cannot see when calls arrive, which is how the Go client knows waiting callers. It compares the rates with and without gaps instead, and gives them up for a while if they cost 15%.
Only that design and that length were tried.

Gets from memory are also encoded at once into pooled buffers, and answers without reflection. We expected a microsecond or two from that, and could measure none.

| At 100,000 requests/s | The nodes' µs for one | p99 of reads, ms | Of transactions |
|---|---|---|---|
| Before, at `a590046a` | 42.3; 38.5†; 41.6 | 6.6; 56†; 6.9 | 19; 1,327†; 20 |
| The encoding alone | 39.7†; 41.4; 41.8 | 48†; 6.2; 6.5 | 1,466†; 18; 19 |
| With gaps, at `f78b9348` | 35.1; 35.1; 35.1 | 7.8; 8.7; 8.7 | 22; 23; 24 |

So gaps save 16% of the CPU, and add 2 ms to reads' p99 and 4 to transactions'. Callers that wait (`TestWaitingCallers`) lose nothing that shows:

| Gets/s | 8 callers | 64 callers |
|---|---|---|
| Before | 19,200; 9,500†; 19,100 | 76,900; 34,000†; 74,400 |
| With gaps | 7,800†; 18,700; 19,400 | 28,600†; 76,400; 72,900 |

† The machine's host was short of CPU for these, which ran one after another. The clients' own rates in the manual were measured before gaps.

## The hottest key

At 150,000 requests a second, transactions' p99 was 250 to 590 ms. The hottest shipment then has about 230 turns a second, so each may take 4 ms. A turn held a replication, a round trip, and a wait for the end of a gap.

Early reads would remove the replication, but each client would have to hold back what its function saw. So the node removes only the wait: while a transaction whose lock others queue for owes a step, its connection is read at once.
On a shared machine, with gaps forced and as hot a key (`-shipments 150 -rates 32000`), that alone took the p99 from 121 and 134 ms to 36 and 34.

## Fewer hand-offs

Shares are of the nodes' CPU, in single profiles at 40,000 requests a second on a shared machine.

| Change | By itself |
|---|---|
| The writer answers all waiting gets together, where the reader did each message's | Those gets 7.5%, now 4.5 |
| One timer for a stream's workers, and not one each | Selects 3.3%, now 2.0 |
| The gateway's small requests enter the store without its workers | **Taken out again** ("Serve the gateway's small requests without a worker"), since `TestBulkGivesWayToClientsButGoesOn` then failed once. It saved no CPU that shows: 28.2, 27.8 and 28.2 µs without it, at 150,000 on the idle machine. Transactions' p99 was then 42, 39 and 58 ms, but in shorter runs, where Go's was higher too |

## Figures

[The manual](../measurements/earlier-figures.md#other-languages) has the method. The aim was half of the Go client's rate from a core of the nodes, each at its top rate. It is missed, at 39%.
"Before" is `c43dd07b`, without the last two sections' changes, and gives 37%. An earlier build gave 42%, when a request from Go cost 14.8 µs. The host was quiet throughout. The measured build also had the change that was taken out, and [a decoder](read-path.md#decompressing-less) that gained nearly nothing. A star marks a run beyond the latency limits.

| Requests/s | Go client, µs | Stream before | Stream | Its transactions' p99 before, ms | Now |
|---|---|---|---|---|---|
| 100,000 | 15.4; 16.4; 17.6 | 34.3; 33.1; 36.7 | 37.6\*; 31.5; 34.2 | 21; 23; 26 | 37; 22; 24 |
| 125,000 | 13.6; 13.6; 14.3 | 32.8; 32.1; 36.0\* | 31.8; 29.8; 31.7 | 28; 30; 258 | 24; 22; 24 |
| 150,000 | 12.3; 12.0; 13.4 | 29.5\*; 28.1\*; 31.9\* | 27.4\*; 28.4\*; 28.5\* | 71; 37; 709 | 28; 30; 33 |
| 175,000 | 17.1\*; 16.1\*; 16.6\* | 28.5\*; 26.0\*; 29.6\* | 27.9\*; 27.0\*; 27.0\* | 881; 557; 991 | 553; 209; 477 |

Runs on an overloaded machine give 52 to 71% at equal loads, and misled us. We also expected that holding 150,000 would meet the aim. It would give 43%.

## Fewer messages, and no worker: taken out again

Counters on a node at 48,000 calls a second showed 500 reads, 20,000 messages in and 3,800 out. So each read was answered in eight messages. Nearly every get was answered from memory, with only one node.

Runs on a shared machine differed by more than any change gains. So two builds ran at once on the same four cores, each as one node with 30,000 shipments, five times for 4 s at 30,000 requests a second.
Both then meet the same noise. Each row has the means of one such pair, so rows cannot be compared.

| Change | µs without | With | Went on to the idle machine |
|---|---|---|---|
| In a spell of gaps, answers wait 0.5 ms, and a transaction's end goes with the next read's | 19.5 | 18.6 | Yes |
| The worker that rested last takes the next call | 19.6 | 19.4 | Yes |
| A page counts as garbage by its size. Its 4 MiB of room had each scan read the runtime's metrics | 19.0 | 18.7 | Yes |
| A call's goroutine takes its request into the store, and sets no timer or context that it does not need | 17.2 | 16.6 | Yes |
| In place of that, the reactor serves those requests in batches | 18.4 | 18.2 | No |
| Beside it, the reactor serves the commits | 17.5 | 17.2 | No: a second mechanism for 2% |
| Plain gets are decoded with no allocation (`382122a4`) | 19.1 | 19.1 | No |
| Messages are encoded in pooled buffers (`35aaec9a`) | 19.0 | 19.0 | No: with the last, 1% |

The fourth is the change that was taken out above. That version stopped timing a request when it passed to a worker, so a slow disk did not count as load. That is probably why bulk gave way too little.
In this one the time there counts. In 500 runs each, that test saw 40 to 44 pages for each exporter with the change, and 39 to 44 without. Its limit is 50.

We expected most from the allocations, since the allocator took an eighth of the CPU. But the two largest sources of bytes were cheap, and the rest are many small objects of transactions.

Those four promised 9% together. These are three nodes on the idle machine, whose host was quiet, without them (`0d7354bb`) and with them (`dd9d2c98`), in turn:

| Requests/s | Build | Go client, µs | Its reads' p99, ms | Stream, µs | Its reads' p99 | Its transactions' |
|---|---|---|---|---|---|---|
| 125,000 | Without | 14.1; 14.4; 13.6 | 8.3; 9.1; 7.6 | 30.0; 29.1; 28.0 | 12.4; 10.4; 9.1 | 29; 26; 23 |
| | With | 14.6; 15.5; 15.6 | 9.6; 9.5; 10.2 | 28.3; 29.3; 31.1 | 16.9; 12.5; 12.2 | 44; 29; 29 |
| 150,000 | Without | 14.4; 14.2; 14.1 | 8.1; 10.5; 9.5 | 26.5; 29.2; 28.0 | 9.5; 13.8; 10.2 | 25; 93; 33 |
| | With | 14.3; 14.0; 15.9 | 9.2; 10.6; 15.6 | 26.2; 27.1; 29.2 | 13.9; 11.9; 15.9 | 33; 31; 416 |
| 175,000 | Without | 10.8; 13.3; 10.9 | 10.6; 15.6; 10.5 | 24.9; 32.0; 26.2 | 10.8; 18.4; 11.5 | 61; 778; 92 |
| | With | 12.2; 13.5; 13.2 | 13.3; 14.0; 12.3 | 26.6; 29.6; 31.0 | 13.0; 16.1; 22.8 | 104; 356; 766 |

No gain shows beyond the runs' spread, and reads' p99, which bounds the top rate, is worse. The Go client's runs were slower with them too, though they are not on its path, so noise may hide a gain of about 5%.
That does not pay for a wait in every read, so all four were taken out. The three that add no wait were not timed there alone.

Without them, the three rates give 48%, 51% and 42%. We do not count the 51%: the stream's median p99 is over the limit at every rate, and the Go client's cost there is out of line with that at 175,000, perhaps through a flush.
Runs of three seconds are too short to decide the aim.

## What is left

- **The top rate.** At 150,000 the stream's reads have a p99 of 12.3 to 13.5 ms without that change, and the limit is 10. Its transactions' is over their limit in one run of three. At 175,000 transactions fall behind again, probably on the hottest key.
- **16 µs more than Go's,** at equal rates. On a shared machine, whose threads seldom sleep, it is 10 to 14. There the scheduler takes 12%, reading and decoding calls 8%, and gRPC's writer 5%.
  A message still passes through four goroutines. Serving HTTP/2 from the node's own loop would end that, and was not tried.
