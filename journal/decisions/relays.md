# Direct calls, or relays

## The problem

A busy client sends to every node in each round. So a node's packets grow with the clients, and a client's with the nodes. With 96 handles and
120 nodes at the target's rate, a stream has 0.6 calls in a round of 4 ms, and nearly every call has a packet of its own. On the fleet's machines a
packet costs more than the call: one that takes in about 100,000 TCP segments a second, the tunnel's included, spends three cores in the kernel and takes no more.

## Options

| Option | |
|---|---|
| Longer rounds | A stream with 147 calls a second has 111 packets at 4 ms, 86 at 8 and 57 at 16, by arithmetic. So halving them costs four times the wait. Not built |
| A few gateways for the whole cluster | Each has to reach every node, so the packets only move. Not built |
| Tunnel whole streams through another node | Keeps credit and TLS from end to end, but a stream's frame still holds one call, and one paused node silences twelve streams. Not built |
| Relayed calls in replication's packets | The fewest packets. But those take no credit, so a holder could not refuse new work, and each way waits for a beat. Not built |
| **One relay in each cell** | `85c0ef6`. A client has a stream for each cell, and a relay eleven, which all its clients share. Leases stay in their cell, so the client need not follow them |

The first relay gave each call a goroutine and decoded it twice, for about 15 µs, which is more than the holder pays. Since `69c1b72` a get goes from
stream to stream as bytes, and the same profile had 2 to 3 µs in those functions. Other calls still take the goroutine.

## When each wins

48 nodes, four on each of twelve 8-core machines, with seven client machines, 24,000 ranges and 200 lease moves a second. Cells are the p99 of reads and of
transactions in ms. The runs with 14 handles switched every 5 s, and give the median second of eight. Those with 98 are single runs of 10 s.

| Handles | Requests/s | Calls/s of a handle to a cell | Direct | Relays | Echo's p99 |
|---|---|---|---|---|---|
| 14 | 100,000 | 1,800 | **9; 29** | 15; 37 | |
| 14 | 350,000 | 6,300 | **14; 59** | 26; 86 | |
| 14 | 690,000 | 12,300 | **23; 131** | 37; 164 | 43 |
| 98 | 250,000 | 640 | **22; 91** | 39; 385 | |
| 98 | 350,000 | 890 | 51; 799 | | 14 |
| 98 | 450,000 | 1,150 | 420; 3,686 | **163; 2,179** | |
| 98 | 690,000 | 1,760 | Fell behind; 9% were never sent | **4,817; 6,423**, none failed | Fell behind, at half the rate |

The last two rows began at their full rate with new clients. With relays the last one's p99 fell from 7.9 s to 0.9 s as it worked that off.

So relays raise the most that a crowded cluster carries, and are worse whenever it is not crowded. A client uses them only if a node has over 48 busy streams, and
the client has 1,000 calls a second for each of at least four cells. They end the crowding that called for them, so a client keeps them for one to two minutes and then tries without.

## Wrong guesses

- We first let the client decide alone, from its own rate. That turned relays on in the first three rows, where they cost most.
- We expected relays to halve the servers' packets. They took a tenth off those, and two fifths off the clients'. A relay's answers leave one by one, urgent calls go directly,
  and replication's packets stay. Merging the relays' packets with replication's is what is left.
- With 98 handles the transactions' p99 is probably the hottest key's in both modes. A handle seldom has two transactions for it, so each commit takes a round trip. That was not traced.
