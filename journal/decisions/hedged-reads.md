# Hedged reads

## The problem

A dead or frozen holder kept every read of its ranges waiting: for the freeze, or for the 1.8 s of its followers' promise. Through a kill and a pause on 12 nodes, reads had a p99.9 of 1,737 ms.
[The rules](slow-machines.md) were searched in a model first. This entry has what building them added. They are H1 to H6 of [the architecture](../../docs/architecture.md#hedged-reads).

## Results

`bench slow`, on 12 nodes with 48 handles, on a quiet machine. These are single runs of 30 s, off and on side by side, of the first version. Cells are the reads' p99 / p99.9 in ms.

| Phase | Off | On |
|---|---|---|
| `kill+pause` | 473 / 1,737 | 2.0 / 3.8 |
| `one` | 82 / 235 | 4.2 / 33.5 |
| `noisy+freeze=2ms-40ms` | 28.4 / 38 | 19.8 / 33 |
| `noisy` | 209 / 279 | 92 / 181 |
| `calm` | 1.9 / 5.8 | 2.0 / 4.6 |
| `calm`, beside busy loops | 9.2 / 12.4 | 8.6 / 12.0 |

The second and third rows led to the change under "When a read is late". When calm, a request took 434 and 428 µs of the nodes, and 134 and 152 µs of the client.
Two more pairs, on six nodes of an overloaded machine, had 371 and 389, and 394 and 405 µs of the nodes, and 144 and 148, and 157 and 160 of the client. Their p99 was 6.7 and 8.3, and 6.0 and 7.0 ms.

The last version, `92e6258e`, then ran in turn with `7f87533c`, whose nodes had the new client. [The manual](../../docs/performance.md#slow-and-dead-machines) has the medians. These are the three runs, as reads' p99 / p99.9 in ms.

| Phase | `7f87533c` | With hedges |
|---|---|---|
| `calm` | 2.1 / 5.5; 175 / 303†; 1.8 / 2.6 | 1.8 / 3.2; 2.0 / 3.6; 1.9 / 3.4 |
| `kill+pause` | 4.7 / 1,548; 4.3 / 1,630; 467 / 1,770 | 1.9 / 3.5; 2.1 / 4.1; 2.0 / 3.3 |
| `one` | 50 / 223; 159 / 266; 133 / 258 | 3.0 / 4.8; 2.4 / 4.2; 2.8 / 4.3 |
| `noisy+freeze=2ms-40ms` | 28.4 / 38; 28.8 / 38; 28.9 / 39 | 106 / 184†; 7.4 / 24; 9.2 / 25 |
| Nodes' µs a request when calm | 413; 639†; 385 | 388; 449; 410 |

† The machine's host took nine cores. In all other runs it took under 0.04.

The nodes' CPU varies too much between runs to show a change of 3%. `noisy` and the starved case were not timed again with this version.

In simulated time, with round trips of 0.2 ms, a kill and a pause give a p99.9 of 0.6 ms, against 1,756 (`TestReadsDoNotWaitForAKilledOrPausedHolder`).

## Why it is off

The main job at machine size gains little. These are three runs each, on a quiet machine.

| | With hedges | Beside it |
|---|---|---|
| Requests a core-second | 40,824; 40,923; 42,071 | 40,561; 41,826; 43,216 at `7f87533c` |
| Reads' p99 in the calm seconds, ms | 9.8; 9.9; 9.5 | 10.2; 9.0; 8.4 at `7f87533c` |
| Reads' p99 over the whole run, ms | 918; 963; 668 | 917; 1,036; 967 with the setting off |

The cause was not measured. By reading, these are the likely ones, in order. The probes `read_hedged`, `hedge_lacked_budget` and `hedged_read_answered` would tell the first three apart.

1. **A read has one try at a hedge.** One that finds no token or no credit then waits for the failover. At 5 ms each, 256 tokens carry 50,000 hedges a second, and far fewer once some are slow or declined.
2. **Hedges are not batched.** Each has its own packet, and a round of questions in its range, where a holder's get is a share of one packet. A loaded cluster has no cores for that.
3. **A part leaves its keys to the holder,** and a dead node leaves many undecided.
4. **Stalled transactions fill the 16,384 places of `DB.Go`,** and reads then wait to start. Spare places are not added while callers wait.

## Turning it on

H4 and H6 bind the holder, and a setting reaches nodes one by one. A follower that had heard of it could show a write that its holder still passes.

| Option | |
|---|---|
| Holders always keep the rules | Simplest, but a cluster that never hedges would have reads wait for writes that take over 5 ms |
| A flag in the range's state | Exact, but a pause and an entry in every range, and a case for merges |
| A flag in each entry | Says nothing of a range's last write from before |
| **The leader says so in its claims,** for the rest of its term | No entry, and one bit in messages that every term has anyway |

## What H4 covers

The prototype changed only the holder's choice of a timestamp. A transaction's second read names its own, and ignored a write in flight above that, since nobody had heard of it. It now waits for one that is over 5 ms old.

A follower keeps no time for each entry, only that of the last one to arrive, which its loop has at hand. It reads first, and then holds the answer back. Waiting first would never end on a busy range.

## Vouching

The model's rule was that a replica leaves doubt only with all that the holder has sent. One that returns after an hour would then stay in doubt until it has caught up, and its range could not lose its holder meanwhile.
But an entry that the holder has committed rests on acknowledgements that it saw, so only the others matter. The search broke that argument twice, at conditions which the code met but nobody had stated:

| Without this | The history |
|---|---|
| A replica tells nothing until it has applied the log as of its vouching | A and B show a write. C begins a read, then gets the write, and A commits it with C. B is put back and vouched for. C answers on B's word and its own earlier one |
| A leader learns no commit from tellings | A and B show a write, and B tells A that it is committed. B is put back, and vouched for at once. B and C elect C |

With both, it finds nothing in 111 million states of three voters with a campaign and a restart, nor in 3 million of five with a restart.

Seals need nothing new: a party relies on one only once it has all that was in the holder's log. A voucher speaks only for a clean stop's first start, which has forgotten nothing.

## Which reads

The answer's timestamp is the floor, which in an idle range may be days old. A caller that read other keys as of it would miss its own last write. So only a caller that goes on from no timestamp hedges a read of the present.
That is Go's `Get`, `GetMany` and `Scan`, and the batched stream's. A get over HTTP or `KV` may be the first read of a transaction, and stays with the holder.

`GetMany` reads again where a floor is below its newest row, and only the holder can answer that. Two rounds that find the same rows would not do: a write may lie in the frozen holder's memory, with an earlier timestamp than a row that was seen.

## When a read is late

A stream has one timer, and wakes only the callers of late reads. Once a node has been silent for a late read, further ones are hedged at once, until it speaks.

| The limit | What happened |
|---|---|
| Twice the 94th percentile, moved by each answer | The answers of one freeze raised it fourfold. In simulated time, p99.9 was 34 ms |
| The same, with one rise in each round trip | 2.5 ms there. But a stream with ten reads a second meets each freeze with one read, so the percentile of a node that is often frozen is its freezes' length |
| **Three times the median,** and at least 2 ms | On an overloaded machine, `one` had 8.9 / 17.5 ms, beside 7.3 / 17.9 for `calm` |

A router may have 256 hedges out, and earns four a second. One that comes first and promptly earns one and a half, so hedging goes on while two in three do. With all nodes frozen for 30% of the time, 6% of 5,000 reads were hedged, nearly all from the first 256.

## Tests

| | |
|---|---|
| 186 seeds with short pauses | No violation in about 28,000 answered hedges |
| [The search of real stores](search.md), one move deep | No loss. Two more endings hedge every write and read. One has a write of whose commit the holder never hears |
| 22 planted bugs | All caught |

At first the seeds missed a holder without H4: the workload seldom reads a key just as it is written. So both clients now keep reading a rising counter.
The search missed the lack of H6 at first too. A follower's question carries its log's position, by which the old disk was found. The history needs a question that leaves before the write arrives.

## Not built

- Python, Java and TypeScript do not hedge themselves, so they wait if the node that they ask is the slow one.
- An entry that only one follower has, and a part, leave the read to the holder.
- A follower could answer a read of the past without asking anyone, but it might have missed a recovery's new era.
