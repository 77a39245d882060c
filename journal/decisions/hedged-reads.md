# Hedged reads

## The problem

A dead or frozen holder kept every read of its ranges waiting: for the freeze, or for the 1.8 s of its followers' promise. Through a kill and a pause on 12 nodes, reads had a p99.9 of 1,737 ms.
[The rules](slow-machines.md) were searched in a model first. This entry has what building them added. They are H1 to H6 of [the architecture](../../internal/ranges/replica/doc.go).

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

The last version, `92e6258e`, then ran in turn with `7f87533c`, whose nodes had the new client. [The manual](../../docs/reference/performance.md#slow-and-dead-machines) has the medians. These are the three runs, as reads' p99 / p99.9 in ms.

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

## Under load

The first version hid no fault in the main job, and was left off. Its reads had a p99 of 918, 963 and 668 ms over the whole run, against 917, 1,036 and 967 without hedges.

The causes were measured in a small main job: 30,000 requests/s for 30 s, with 450 ranges, on three cores for the nodes and two for four handles. Each process noted its probes four times a second.
The machine was shared, and these are single runs, without [permits](slow-machines.md).

| Suspect | What the probes showed |
|---|---|
| Each read has one try at a token | **The main cause, and worse than guessed: the budget was empty before the fault.** A busy node always has late reads that its own answer beats. Of a handle's reads in the kill, three in four found no token |
| Hedges are not batched | Second. Hedges raised the clients' CPU by 40% and the nodes' by 13%, though only half of the reads were answered so. Relays hedged the same reads again |
| Parts, and entries that only one follower has | Few reads, but each kept its token for 100 ms |
| `DB.Go` fills up | No: at most 4,600 goroutines. At full size that is still possible in a failover of 1.8 s |
| Not guessed: a node that is cut off from its peers alone | It goes on speaking, so it never counted as stalled. Its credit filled, and a read that is never sent is never late |

| Change | Reads' p99 | Hedges answered a second, in the kill | CPU then, against calm: nodes; clients |
|---|---|---|---|
| None | 815 ms | 8,000 | 113%; 140% |
| Reads are diverted, the session hedges, and followers wait without a goroutine | 45 ms | 15,300 | 100%; 123% |

- **Diverting.** Once a holder has stalled, a read goes to a follower in the first place, in the router's ordinary packets. All routers prefer the same follower of a range.
- **Evidence in place of tokens.** A hedge is free if the follower has spoken since the holder stalled. If all nodes or the client stand still, nobody has. Half of the tokens are kept for reads that are very late.
- **No caller wakes.** The session's timer sends the second copy, and tries again later if it may not.

A round of questions for all of a store's ranges was not built. With permits, hedges only bridge about 100 ms.

Three faults showed once hedges were on everywhere:

| Fault | Fix |
|---|---|
| Answers crossed a slow link two or three times | A follower leaves values of over 64 KiB to the holder, and nothing is late [while answers trickle in](../bugs/1931-queued-answers-asked-for-again.md) |
| A hedge that reached the new holder was answered like any read, so its router went on asking the old one first | The router takes such an answer as news of the lease |
| On 30 nodes, a quarter of all gets waited under H4: a commit took 20 ms there, so a hot key always had a write of over 5 ms in flight | A holder passes a write for 25 ms. So that hedges do not wait five times as long, a follower holds back only a get whose own row is young |

## Turning it on

H4 and H6 bind the holder, and a setting reaches nodes one by one. A follower that had heard of it could show a write that its holder still passes.

| Option | |
|---|---|
| Holders always keep the rules | Simplest, but a cluster that never hedges would have reads wait for writes that take over 5 ms |
| A flag in the range's state | Exact, but a pause and an entry in every range, and a case for merges |
| A flag in each entry | Says nothing of a range's last write from before |
| **The leader says so in its claims,** for the rest of its term | No entry, and one bit in messages that every term has anyway |

## What H4 covers

The prototype changed only the holder's choice of a timestamp. A transaction's second read names its own, and ignored a write in flight above that, since nobody had heard of it. It now waits for one that a follower may show.

A follower keeps no time for each entry, only that of the last one to arrive, and the floor that it had a while before. It reads first, and then holds the answer back. Waiting first would never end on a busy range.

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
That is Go's `Get`, `GetMany` and `Scan`, and the batched stream's. A get over HTTP or `KV` may be the first read of a transaction, so its caller must say `waybill-any-time`. That is a header, which an earlier node ignores, where it would refuse a field.

`GetMany` reads again where a floor is below its newest row, and only the holder can answer that. Two rounds that find the same rows would not do: a write may lie in the frozen holder's memory, with an earlier timestamp than a row that was seen.

## When a read is late

A stream has one timer. A node has stalled once it has been silent for a late read, and until it speaks.

| The limit | What happened |
|---|---|
| Twice the 94th percentile, moved by each answer | The answers of one freeze raised it fourfold. In simulated time, p99.9 was 34 ms |
| The same, with one rise in each round trip | 2.5 ms there. But a stream with ten reads a second meets each freeze with one read, so the percentile of a node that is often frozen is its freezes' length |
| **Three times the median,** and at least 2 ms | On an overloaded machine, `one` had 8.9 / 17.5 ms, beside 7.3 / 17.9 for `calm` |

A router may have 256 hedges out, and earns four a second. One that comes first and promptly earns one and a half, so hedging goes on while two in three do. With all nodes frozen for 30% of the time, 6% of 5,000 reads were hedged, nearly all from the first 256.

## The thin clients

Their node hedges for them, which is no help if that node is the slow one. So they send a late read to a second node too, by the same rule and with 32 tokens, but not before 5 ms.
A node that has been outrun is passed over until it answers that read. Python's and Java's second copy is refused in place of a large answer. TypeScript reads only the body of the response that begins first.

## Tests

| | |
|---|---|
| 186 seeds with short pauses | No violation in about 28,000 answered hedges |
| [The search of real stores](search.md), one move deep | No loss. Two more endings hedge every write and read. One has a write of whose commit the holder never hears |
| 24 planted bugs | All caught |

At first the seeds missed a holder without H4: the workload seldom reads a key just as it is written. So both clients now keep reading a rising counter.
The search missed the lack of H6 at first too. A follower's question carries its log's position, by which the old disk was found. The history needs a question that leaves before the write arrives.

## Not built

- The thin clients' reads of several keys first take a time from the holders, so they wait for a failover. Their transactions wait for a second if their own node is the silent one.
- An entry that only one follower has, and a part, leave the read to the holder.
- A follower could answer a read of the past without asking anyone, but it might have missed a recovery's new era.

## Short cuts serve only plain keys

**Problem.** A read has three ways through a replica: the holder's own, `Peek` for batches of gets, and a follower's `Hedge`. Each had a list of the states in which it must not answer, kept by hand.
A review found none missing, but bug 3124 was a gap between three such checks, and each new feature had to know of all three lists.

| Option | Outcome |
|---|---|
| Send every read the whole way | Not tried. `Peek` exists because that way costs a call, a response and a second look at the clocks for each get |
| One flag for the range | Dropped before it was built. Followers are meant to answer for keys beside an import, and a long restore would have slowed all its neighbours' gets |
| A list of conditions that the short cuts share | A new condition would still be unsafe until it was added |
| **The keys that are not plain, worked out from the state's fields** | Chosen. A field that nobody has listed makes the whole range not plain |

`State.Unplain` runs once for each change of a range's state, and once for each hedge. `Peek` then looks at one slice, which is nearly always empty, in place of two checks.

A restore's window was judged in two ways. Refusing every read as of a time between the reservation and the commit needs no word from the caller, but those times would stay unreadable for good, though a backup covers them.
So a read says whether its caller named the time. A get has no field for that, and needs none: `in_txn` has meant the same since before this release, so nothing new goes between nodes.

The tester's cure, to refuse a later page while the restore is promised, also refuses reads of keys that the restore does not bring, and those beside one that is then aborted. The read waits for the outcome instead, as a first page does.
