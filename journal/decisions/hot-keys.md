# Hot keys: take replication out of the turn

## The problem

Writes follow a Zipf 0.8 law, so among a million headers the hottest takes 1.3% of all transactions. That is
more than 1%, so it alone decides the p99. Locking reads take turns, and a turn lasted from one grant to the
next: reply, the client's function, commit, replication. Timers in the holder gave 93 µs from the grant until the commit
came, and 400 µs from there to the next grant. A hand-over's turn held two rounds, and waited for the last one's parts. So the fleet gave about
350 commits a second to a key that needed 620, however many machines it had.

## What was tried first

The first release showed no read a write that might not commit, and shortened the turn instead: a hot key's requests skip all
batching. That gave 1,033 to 1,751 commits a second, depending on the machine, with no hand-overs among them.

It also compared locks with optimistic retries (`17b676d`, taken back in `f9bfd59`). CPU was the same. On three four-core
machines at 120,000 requests/s the transactions' p99 was 21, 18 and 21 ms with locks, and 1,737, 1,278 and 1,589 ms without.

## Early reads

The first read of an `Update` may now see the last commit that has reached the holder (rule X8). The hard part is to tie the reader to
that commit's fate through handoffs, failovers and failed prepares.

| How the reader depends on the writer | Verdict |
|---|---|
| By the writer's timestamp | A commit that waits for its prepares has none yet. Releasing only after the prepare did not help the ledger mix in a prototype |
| By the writer's ID, or its place in the holder's queue | The queue would then decide commits, and must survive or fence every lease change. A resent one-shot can commit other values under the same ID. Not built |
| By the value | Chosen |

A function that has read one key has seen only its value. So its commit carries the condition that the key holds that value, which
the holder already knew how to check against writes in flight (X5). The new commit queue only predicts which value that will be, and
may be lost or wrong at the price of a retry. Nothing stored or replicated changed. The costs: the value travels twice, so it may have 64 KiB at most,
and only a run's first read is early. A function that reads on first waits for the value to commit, and gains nothing.

Three things had to come with it.

- **Parts that share a key** (X9). Each hand-over deletes the index row that the last one put, so the chain would still have paid three
  rounds for each. Blind writes need not lock each other out. They do need different timestamps and to be stored in order, and
  one anchor gives both.
- **Doubt.** When a commit fails, those behind it take a round of prepares to find out. Meanwhile readers would build on them, for ever.
  So the queue stops showing every commit behind one that failed.
- **Turns in the client.** With replication gone, a turn is a round trip: 0.4 ms here with its wake-ups, and up to 2 ms across busy
  machines. One client's transactions now hand the lock and the value to each other. A latecomer may join only if it began before the
  holder read the key, or it could see a stale value in a run that is then thrown away. At first only those joined that had come before the request was
  sent, so all waited for a second batch. Now the holder says how long it kept the request.

`bench hot --duration 3s`, three runs in turn on an otherwise idle machine: 16 handles on one header, a fifth of its commits hand-overs,
and 3,000 reads a second. Each cell is the p99 in ms of commits, and then of reads.

| Commits/s | Before (`d4ededd`) | After (`7c453ad`) |
|---|---|---|
| 500 | 18, 29, 16; 3.9, 4.2, 3.3 | 4.2, 4.7, 5.0; 1.5, 1.6, 1.6 |
| 1,000 | 1,869, 2,618, 1,657; 4.0, 4.4, 3.9 | 5.0, 5.0, 4.9; 1.5, 1.5, 1.5 |
| 3,000 | Calls failed, in a run on a busy machine | 20, 19, 21; 1.3, 1.3, 1.3 |
| 6,000 | | 31, 30, 33; 2.2, 2.2, 2.3 |

One-shot adds gave 41,700, 43,100 and 49,000 a second before, and 34,100, 33,200 and 46,400 after. The ranges overlap, but that may be a loss.

## Contention

With plain `Get`, every loser of a round used to replicate its parts before the anchor found it doomed, and then backed off at random.
Now the anchor's holder tries its own keys first, and the next run of the function locks them.

| Choice | Why |
|---|---|
| The second run locks only keys that the first wrote; later ones, all that they get | Thousands may read a setting that seldom changes. They must not all take turns each time that it does |
| A first run never locks for a plain `Get`, even of a key that is known to be hot | Readers that lock would keep the key contended by themselves. A doomed first run costs two small requests |
| Oldest first, and the older takes a younger one's lock if it has others | It needs no knowledge of the keys beforehand, as locking in key order would. A lock only saves retries, so taking it away is free |
| Blind writes queue too, and locks last longer after each conflict | Otherwise a slow function never wins against a stream of counters (`TestSlowTransactionDoesNotStarve`) |

`bench contended --duration 1500ms` at `c3c9b8f`, three runs on an otherwise idle machine, in commits a second. The first release gave the first row
250 with 8 callers, and 50 to 100 with 1,024.

| | 8 or 16 callers | 1,024 callers | Runs for each commit, with 1,024 |
|---|---|---|---|
| One row, plain `Get`, across ranges | 471, 407, 443 | 426, 399, 400 | 2.0 |
| One row, an early read, a fifth across ranges | 2,583, 2,673, 2,740 | 15,977, 14,001, 15,589 | 1.0 |
| One row, an early read and then another key | 449, 407, 547 | 421, 401, 539 | 1.0 |
| Two of six rows in any order, plain `Get` | 548, 526, 569 | 563, 489, 563 | 2.6 to 2.7 |
| The same with `GetForUpdate` | 521, 528, 609 | 541, 523, 587 | 1.6 |

The third row pays a round trip to confirm a read that did not need to be early. It was not measured before, and is probably slower than it was.

**Scans.** From its third run on, a function's scans lock their pages against younger writers. Any number may lock the same keys, and the oldest gets through. The lock outlasts the
trial at the anchor, since the commit queue protects only single keys. The test for this found an older way to starve: a locking read that kept finding the run's earlier reads changed
never counted as a conflict, so those never got locks.

**A second key.** The third row's turn held two rounds of replication, one for the part that only reads and one for the anchor.

| Option | Verdict |
|---|---|
| Let the second read go on before the first is durable | The run could see a state that no timestamp ever had, and the checkers would have to allow that. Not built |
| Read the second key at a time a little ahead, with no part | It pushes that range's writes into the future, and so uses up the bound on clocks' offsets. Not built |
| **Vote at once, up to a timestamp under the lease's ceiling** (X11) | The part is still proposed, so handoffs, splits and merges need nothing new. Only a failover can lose it, and that starts above the ceiling |

One run each on a busy machine gave 321 and 355 commits a second before, for 16 and 1,024 callers, and 582 and 491 after. A turn still holds one round and two round trips,
so such a transaction does not reach 620 a second.

## Locks of a long run

A long run that keeps losing renews its locks ([243](../bugs/243-renewal-of-many-keys.md)). It starves unless they outlast whatever happens to their range.

**During the commit** ([450](../bugs/450-split-during-a-long-commit.md)). Locks that are being renewed stay until their transaction is decided. They pass through splits and handoffs. Other locks go as early as before, so a hot key's turn is no longer.

A renewed lock also lasted only 400 ms at first, however long the run. One renewal that late let a waiting writer in. Now it lasts a quarter of the longest run, up to 3.2 s. So a dead client
keeps such locks that long.

**Through a failover or a merge** ([730](../bugs/730-failover-dropped-a-long-runs-locks.md)). While locks are being renewed, the holder notes them in its log once a second, in the form that a handoff carries. The next holder begins with the last note. An empty note follows their end,
and the last release ignores both. A range that has a note refuses to be merged away; carrying its locks would have taken new fields in two messages.

**Cost.** One small entry a second, and a look at all the range's locks. If the holder fails within a second of such a run's end, its keys stay locked for up to 3.2 s more.
A client that renews nothing for that long still counts as dead.

## What went wrong

Failing a doomed transaction early is a guess: the commit ahead of it may fail. That is harmless for the Go client, which bars all copies of a
commit before it reports a conflict. But a caller with its own ID, such as the TypeScript client, takes a conflict as proof that no copy can ever commit,
and runs its function again. For a short while on the main branch, a delayed copy could then have applied as well. No checker met it. It was found by
rereading an old comment on why lost history is no conflict. Such a transaction now yields, and conflicts only with what is durable.

**Across machines, one stall could break a key for good.** A transaction waited at most 100 ms for those before it in its client, and then asked
for the lock alone, lest it wait behind a stuck function. But each that asks alone costs a round trip. Where that is 2 ms, the key then gives 500 commits a
second, so every later transaction waited 100 ms and asked alone too. On one machine a round trip is short enough to work off such a backlog, so no test saw it.
Now a transaction leaves only if the one before it has the lock and keeps it.

`bench hot --endpoints A,B,C,D,E --rates R` ran from a virtual machine of eight cores against five of four, whose traffic goes through tunnels. A read took 1.8 to 3.0 ms
at the median. All runs used one cluster, the old client first, for 15 or 30 s a run and then the new one for 20 s. The higher rates had 10 s each. Cells are as above.

| Commits/s | Before | After |
|---|---|---|
| 1,000 | **Three runs of nine failed.** The rest: 47, 38, 63, 55, 82, 58; 5.3, 4.0, 4.5, 4.8, 8.2, 5.3 | 48, 50, 75; 4.9, 5.5, 7.0 |
| 2,000 | 12,222; 219 | 89; 28 |
| 3,000 | Calls failed | 96; 16 |
| 5,000 | | 420; 659 |

Three more runs of 20 s at 1,000, on a new cluster at `15d02be`, gave 59, 26, 63; 5.3, 3.4, 4.6.

So across these machines the rate holds, but commits met the 50 ms limit in only two runs of six. The lock visits the 16 clients in turn, at a round trip each.

## What the tail is made of

We put a proxy that delays every packet between the clients and three nodes, and timed each turn in the holder.

- **A turn is the round trip and little more.** With 0.4 ms each way the grant took 0.6 ms to reach the function, and the whole turn 1.3 ms. With a get at 2.5 ms, 1,000 commits a second had a p99 of
  44, 45 and 48 ms: 16 turns, and then a commit. No client can run before it has the last one's value, so only fewer clients or shorter links would cut that.
- **Beside other traffic, commits waited behind hand-overs.** Each step of a prepare waited for a beat, and every later commit of the key waited for its vote. A hot key's prepares now go at once. At
  620 commits a second beside 50,000 other requests, the p99 was 42 and 32 ms before and 30 and 26 after; at 1,000, 41 and 29 against 23 and 48. The medians fell by 2 to 9 ms.
- Hurrying the anchor's entry too saved 0 to 2 ms more at the median, for a sync of its own. Not kept.

On real machines, 48 nodes on 12 where a get took 2.0 ms, 1,000 commits a second had a p99 of 37 and 35 ms in two runs of 8 s, before that last change. They are other machines than those above, so we cannot say
how much of the gain is ours.

Waiters used to have a goroutine each, which asked again every 40 ms to keep its place. They are now parked in the holder, and whoever releases the lock serves the next read itself. One timer
for the range looks for locks that have run out.

A wrong guess: our first proxy slept in system calls, and under load added a millisecond to each hop. That looked like a slow turn, and we tried more threads and treating the key as always hot before we suspected the proxy.
