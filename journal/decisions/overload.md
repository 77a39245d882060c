# Overload

[The manual](../../internal/base/admission/README.md) has today's rules. This is why credit replaced ten separate mechanisms, and then
[what had been learned from those](#before-credit).

## The collapse

`test/overload` was written first. Three nodes share two cores, and 200 handles send reads and transfers, half of each, at 60% of
what 200 waiting callers get. At aab18be, ten seconds of three times that capacity left no transaction answered within a second, for as long as the
test went on. After a restart of all nodes under that load they took about 110 s to become ready, and transactions took 23 s or more to the end.

No bound was wrong by itself. Each client judged only its own backlog, and 200 backlogs of 100 never reach 4,096. The node refused once
4,096 commits stood in it, which on two cores is seconds, and so past the patience of coordinators and the 2.5 s after which requests
were sent again. And every call that waited for a holder made a round of all replicas twice a second.

## Three designs

- **Before:** refusals at fixed lengths of queue, and gates in each client.
- **Refuse at the node** (e901051, removed by the next commit). It has the same measure of load and the same regulator, which sets how many
  commits may be in progress. Past that, new work is refused. Clients either back off and retry from their budget, or fail the call.
- **Credit** (8bbb76d). The regulator sets what each sender may have in flight, and the excess never leaves the client.

`go test ./test/overload -run Three -deadline 5s -v`, three runs on a 32-core AMD EPYC virtual machine with nothing else on it. The first column is 8bbb76d's
parent, and the refusing design was patched onto 8bbb76d. Figures are calls a second in the burst's last 7 s. *Prompt* is within a second, and *timely*
within 10 ms for a read and 50 ms for a transaction.

| | Before | Refuse, and retry | Refuse, and fail | Credit |
|---|---|---|---|---|
| 200 waiting callers get | 9,200-11,900 | 3,900-5,300 | Not comparable: it counts failures | 7,000-7,800 |
| Prompt transactions | 0 | 960-1,540 | 1,780-1,830 | **4,290-4,980** |
| Timely transactions | 0 | 2-50 | 90-250 | 1,350-2,850 |
| Timely reads | 12-59 | 2,600-2,800 | 11,400-13,400 | 4,000-4,300 |
| Prompt transactions 5 s later, of those before | 0-2% | 98-101% | 105-117% | 98-101% |
| Largest node, MiB, from 210-250 | 560-660 | 260-270 | 260-280 | 280-330 |

The burst is three times each design's own capacity, so the second column had less of it and the third more. Each cluster had two cores and its clients six,
but four clusters ran at once for the last three columns and two for the first.

Refusing mends the collapse too, and is simpler: nothing changes in the client. But with many handles a packet carries one call, and refusing it probably costs
about what serving a read does, so the excess keeps the cores. Cached reads, which cost less to answer than to refuse, then crowd out the transactions. Refusals
also reach callers who would have waited: with retries they sleep while the node has room, and without them their calls
fail for no good reason. Credit keeps the mix, and a caller that waits is woken when there is room.

With 7% transactions, credit served 31,300-32,300 prompt and 24,400-25,200 timely calls a second of a capacity of 23,300-25,000, and the node grew by 26-43 MiB.
Before, no transaction was prompt.

**What is still poor.** Only 27 to 63% of the transactions that are admitted in an overload are timely. The target for a commit is three times what it takes
16 at a time, and on two thirds of a core 16 are already a queue. A tighter target would cost waiting callers throughput. The first two
seconds of an overload are late for everyone, since a client waits that long before it fails any call.

We tried two simple rules against the late transactions, two runs each with the stores in memory. As built, 40 and 32% of the prompt ones were timely.
A target of twice the unqueued time gave 32 and 41%. Keeping the tolerance off as well, for a second after the node was last short of cores, gave 43 and 63%, but
once a third fewer answers. That is within the noise, so we kept neither. The logs show two causes that no target mends: 200 senders' unused credit
puts 1,500 commits in the node at the burst's start, and the cuts that follow overshoot.

## A client that is short of CPU

With the 200 handles on the nodes' own two cores, no call was prompt again after a burst or a restart. Almost none was shed. The nodes were
not late, so credit was high, and every call stood in Go's run queue, once for each of its ten or so steps.

| Option | |
|---|---|
| Cut credit when answers are late | The first release's gates. Lateness that the cut cannot mend took a busy program to a fiftieth |
| A fixed bound on a late process's calls in flight | Reasoned, not built. It idles the cores when the nodes are far away |
| **So many new calls for each trip through the run queue** | An empty queue makes a trip free, so it cannot idle a core, and it needs no target |

The limit is at each window's exit, not at the start of a call. An outage's backlog has already started, and the windows' order and shedding come for nothing.
Long trips allow more, by their square root, since they may be the program's other work. 64 calls a core for a trip was worse than 16, and 6 no better.

| Two cores for all, no priorities | Before, one run each | After |
|---|---|---|
| Prompt calls 5 s after a restart of all nodes, of those before | 0 | 78–103%, in twelve runs |
| The same after a burst of three times capacity | 0 | 97–103% |
| Prompt transactions during the burst, of capacity | 0 | 43–85%, in four runs |

What went wrong on the way:

- **A window that sheds has no queue,** so it never asked its process for more, and the burst got a fifth of capacity.
- **The backlog was judged by ticks,** which came 0.4 s apart, and a handle that had sent nothing took its node for away. 80,000 calls piled up before any was shed.
- **A restart's backlog hardly shrinks on two cores,** and so looked steady and was served in order, ahead of later calls. With that and the sweeps, four runs of fourteen regained only 47 to 69%. On a
  crowded machine the margin is still thin, since working off the backlog has only what the cores can spare.
- **Reconnecting took both cores** while the nodes were starting: 600 links made a gRPC client ten times a second.
- **We hoped to hold such a client to 80% of capacity during the burst.** Five runs of eight failed that. Making and failing the excess takes about 0.7 of a core, and the kernel
  gives the client one. So on a small machine the test of goodput still has the nodes give way, and this case has a test of its own. Failing calls before they are routed should help.

The main job had a second form of it, at 100,000 requests/s with the client on four cores. After a kill, its 65,536 waiting calls never drained, and 717,000 were
never sent. Sweeps of them took an eighth of its CPU, and one in three waited twice because its lease had moved. With neither, no call failed, in one run each.

## What it costs

In profiles of the main job at 70,000 requests/s, with everything running, admission's own code was **0.7 to 0.8% of each node's CPU**.

We also built the program with its budget, meters and credit doing nothing, and ran the two in turn:
`workload ledger --nodes 3 --node-cpus 0-7 --shipments 200000 --quiet --rate 60000 --duration 6s`.

| | With admission | Without |
|---|---|---|
| The nodes' CPU, s | 15.7, 16.0, 16.8 | 13.5, 15.1, 16.4 |
| The client's | 15.7, 14.9, 14.6 | 14.0, 14.3, 15.8 |
| p99 of reads, ms | 5.1, 5.0, 5.5 | 5.0, 5.0, 5.2 |
| p99 of transactions | 30, 31, 31 | 33, 36, 31 |

That is 16, 6 and 2% more for the nodes, but the runs without admission differ from each other by more, so we trust the profile. When credit replaced the
earlier mechanisms, three such pairs were within 3%. An admitted call takes no new lock in the client, and a node locks its budget by the batch, not at all for cached reads.

Waiting callers may lose more. The table above has them a fifth to two fifths lower, but with twice as many clusters on the machine. On a crowded machine, one build with and
without a limit on credit gave 3,990 and 4,150 calls a second, as means of six that spread by a quarter. A clean measurement is still owed.

## Choices inside it

- **Credit can be under one call.** With one each, 200 handles keep 600 calls in three nodes, which is 85 ms of work on two cores.
- **Load is time, not length.** No length suits both two cores and twelve. A fixed time does not suit distant replicas, so the target follows what a short queue takes.
  The geometric mean is one atomic add, and a few waits for locks hardly move it.
- **A backlog is judged by its trend.** Its length cannot tell 20,000 callers who wait from an excess that will never end. Serving the newest first
  makes an outage's backlog harmless, but would starve callers who wait, so it applies only while the backlog changes.
- **Credit comes back with the answer,** not when the caller gives up. Otherwise short deadlines would put any number of calls in the node.

What went wrong on the way:

- Budget was given back when responses were written, to save a lock. One client that did not read then held all of it.
- Calls and bytes shared one queue. A block that held a call and wanted bytes could wait behind a request that wanted that call.
- A transaction asks for credit where it first reads. If its commits go to another node, that one can only make them wait, so the client must stop beginning them.

## Failovers

Credit's first version made failovers worse. In the main job at 100,000 requests/s, latency stayed at 1 to 2 s for 16 s after a node was killed, a node that was
cut off made most calls fail for 7 s, and 630,000 failed in all, with a quarter of the nodes' cores idle. The version before credit failed none.

We logged each node's credit and samples, and one client's windows, four times a second. On a crowded machine at 70,000 requests/s, that run failed 1.9 million calls.

| Cause | How we knew | Fix |
|---|---|---|
| **Credit was cut for lateness that it could not mend** | Commits took 50 to 200 ms at a credit of 300, and as long at 5. Batches took 0.1 ms, and the nodes used 4 of 12 cores. The target follows the best moments, so lateness that comes by fits is never learned | A tolerance, which is given up only while that costs no throughput |
| **Stuck commits froze credit** | The load stood at exactly 1 with 2,000 commits pending, and credit at 68 for 2.5 s, on the cut-off node. The others stood at 40 | Only work of the last 0.4 s counts as pending |
| **Parked calls held the credit** | Six calls in flight of a credit of five, for seconds, while reads were shed | A call gives its credit back after 0.4 s |
| **Calls waited for the credit of a node that had lost their range** | By reading the code | They follow the lease |
| **A failover's backlog grows for over 2 s** | The same. The design before credit had an exception for faults, which was lost with it | It is back, with a limit |

Each has a test on simulated time that fails without its fix. We had also suspected the retry budget and the scouts. But 387 searches of one client
ended within a second of the election, so they are unchanged.

**Throughput alone was too slow a judge of real overload.** With only that trial, the commits of three nodes on two cores came in such bursts that
the tolerance was restored twice a second. 1% of the admitted transactions were timely, where it had been 27 to 63%. A direct sign
was in the same logs: the regulator's own timer ran about 7 ms late there, and about 1 ms in the ledger's runs, even on the crowded machine. With both,
32 to 51% were timely in two runs of `test/overload`, against 45 and 67% for the build before, which ran beside it. So the tolerance has a price in real overload.
Prompt transactions were the same, at 6,100-6,500 a second against 5,800-6,800.

That test's bound on memory failed in three runs on the way, by 27 to 47 MiB, and we blamed the flood at the burst's start. But sampled each second, memory
climbs as steadily before and after the burst, so probably with the rows written. It grew by 207 and 223 MiB, and by 206 and 212 in the build before, of 256 allowed.
A control with 90% of capacity in place of the burst grew by 90 to 102 MiB, or about 2 KiB a transaction. So the fixed bound depends on the machine's speed.
One that grew with the transactions served was looser on a fast machine, and [its review](../bugs/test-changes.md) restored the 256 MiB. The test may fail there again.

The main job then failed no call. These are single runs on a machine that others kept busy, so they are rough.

| 100,000 requests/s, 500,000 shipments | Failed | Longest wait at the kill, s | At the cut-off | Read p99 under 0.1 s after the kill, s |
|---|---|---|---|---|
| Before | 630,000 | 17.0 | 9.6 | 18 |
| Without the timer's sign, at a machine load of about 25 | 0 | 2.6 | 2.4 | 3, but for the node's return |
| With it, at about 70 | 0 | 2.7 | 4.8 | 4, but for the node's return |
| With it, at about 40, beside other clusters and builds | 0 | 2.8, and 12.1 after the return | 4.7 | 21 |
| With it, at about 15 | 0 | 2.3 | 2.1 | 3 |

**What is still poor.** A node that returns delays commits for a second or two. On a crowded machine, other programs can make a node's timer late,
and its credit then falls under 10 for about a second, which does not help. In the worst run both came together, and the backlog stood at the workload's cap of 65,536
for ten seconds. Credit was back at 200 to 500, but commits took 0.1 to 0.6 s and few batches arrived. The clients' process, which also carries the
nodes' traffic to each other, may have been short of CPU. We did not profile it.

## Memory

Peak memory of the largest node, in single runs, with `GOMEMLIMIT=700MiB` and a 64 MiB cache:

| | Before | After | After, with no limit |
|---|---|---|---|
| 1,500 unread scans over HTTP | 2,107 MiB | 716 | 998 |
| The same over gRPC | 5,043 | 719 | 1,383 |
| Bodies of 120 MiB that are refused | Not measured | 249 | 306 |
| 40 transactions of 8 MiB at once | 854, with credit already | 871 | 1,469 |

Charging a page before it is read bounds memory, but the first 48 unread scans would keep the whole budget. So a scan drops its page when its caller is slow. It
is only a key and a timestamp, and can read the page again. Then the kernel took up to 4 MiB for each connection. `TCP_NOTSENT_LOWAT` stops that, but did
nothing when it was set on the listener. Most of what is left is garbage, which is why a node now takes a limit from its control group.

### Rows

| Rows in 16 MiB, by HTTP, with no limit on the heap | 250,000 | 500,000 | 1,000,000 | 3,300,000 |
|---|---|---|---|---|
| Seconds | 3.0 | 4.5 | 9.8 | 27.5 |
| Largest node, MiB | 413 | 678 | 1,165 | 2,882 |

So memory follows rows, not bytes. Keeping them encoded all the way would have meant rewriting the holder. We chose a limit, although it refuses what the first release took:
at 1,048,576 it touches only transactions whose rows average under 16 bytes. Rows are a third part of the budget, since they are known only once the bytes are held. Waiting
for more bytes could deadlock, and charging each frame for the most rows that it could hold would let two slow senders stop all others.

One transaction of a million rows then fitted under a cap of 1 GiB. Three at once, each through another node, killed the holder, which cannot make a node's request wait. So the
limit also follows the heap's. That is a margin and no bound: the cure is to set such a request aside, undecoded, without holding up its stream.

gRPC reads a whole request before its handler sees it, and took in 8 MiB of each stream unasked. The handler now reads the size itself, through two methods of gRPC's
own stream that no interface promises, so a test guards them. The window is 64 KiB. So an import's upload now pays a round trip for each 512 KiB, which we did not measure over a long path.

### A cap that the kernel enforces

The tests use `prlimit --data`, which needs no privilege. A control group has not been tried. The limit is the stricter, since it counts whatever is mapped: one node died at
1 GiB with 600 MiB resident. With only the heap limited, the build before died under it in two of the new tests.

The burst's bound of 256 MiB failed once more, by 22. The live heap grows with the write buffer, and the collector allowed five times that. A node now has at most 128 MiB of garbage for each core.

## Checking recovery after faults

The suite lets half of its faults run into the next, and those share a check. That can hide three things: harm that the next fault mends, as a kill does; any time that the status
takes to become healthy; and a rate that comes back for one sample only. So `--apart` runs each fault alone, from its end, and until health. In seven minutes it met all 38 that it deals, and made 63 checks.
The old rate was back at once in 60, and after 1.5 s when two or all nodes had been killed. So nothing had been hidden. The check's 200 calls a second are far below capacity, so it finds
what is stuck. Only `test/overload` and the ledger find a collapse.

## Past imports

Commits no longer scan them and ranges forget them, but each still had a job record, an entry in the status table, and so one in every full backup. Deleting an entry is dangerous: a late abort would
enter the import again, and a restore would then drop rows that had committed. IDs tell the time, so one row with the span of retired IDs stands in for all their entries. Backups already listed
the imports whose rows they meet. The history is also an audit trail, so it is kept for 400 days. A base still lists all that its chain has seen, until the next full backup, and backups that were started by hand keep their records.

## Before credit

The first version had one bound, on requests in flight, and clients sent refused calls again for ever.
Responses were not bounded at all.

### Who fails, and when

A refusal that the client always retries only moves the queue into the client. A refusal that always reaches
the caller fails programs that merely have many goroutines. So the client bounds the calls that are backing off.

The first rule failed calls as soon as 4,096 were backing off. That was wrong. When a node died at 100,000
requests/s, the backlog of two seconds arrived at once, and 20,000 calls failed that could have waited. The
client now uses the node's own test, with a longer time: a queue is overload only if it stays long.

### Twice the load

Three nodes on 12 cores of a quiet AMD EPYC virtual machine, 1 M rows, the simple mix, three runs of 10 s.
The two columns are commits c025d43 and 17c3c8e, which differ only in the garbage collector's setting.

| Offered, requests/s | 350,000 | 700,000 |
|---|---|---|
| Answered a second | 350,000 | 499,000 (431,000-530,000) |
| Largest node's memory during the traffic, MiB | 910-1,030 | 1,070-1,330 |
| Read p50 from the due time | 3.6 ms | 0.7-3.0 s |

Throughput holds, and memory does not grow. The figure for 700,000 includes the second in which the generator
catches up, so it is up to a tenth too high. Answers were not timely there. The generator used 12 to 14 cores
and fell behind its schedule, so these runs do not show how quickly a call is answered or refused.

### Timely answers

Those runs kept their throughput and lost their point, since every answer was seconds late. Refusing at the node cannot
mend that. The queue that matters stands wherever the CPU runs out: in a socket, a scheduler or the client. And the client
held on to thousands of refused calls, and sent them again.

So a client that has had a backlog for two seconds now bounds its requests at each node, and fails the rest unsent. It sets
each bound by the quickest answer of every 40 ms, which only a standing queue delays. Outside an overload there is no bound, so a
wrong one cannot slow a healthy cluster.

`bench overload --cpus 0-1 --rates 100000,160000,320000 --duration 10s`: 1 M rows, three nodes on two cores of an eight-core
AMD EPYC virtual machine and the load on the others, three runs in turn. Timely means within 10 ms for a read and 50 ms for
a transaction, from when it fell due. The first four seconds are left out. The later commit also has a faster store.

| Offered, requests/s | | 83767dd | 0666c9c |
|---|---|---|---|
| 100,000 | Timely, thousands a second | 99 (96-100) | 100 (100-100) |
| 160,000 | Timely | 18 (4-75) | 153 (142-155) |
| | Of which transactions | 0.9 (0-5.3) | 9.8 (8.5-10.4) |
| 320,000 | Timely | 0 (0-1) | 265 (257-269) |
| | Of which transactions | 0 | 6.9 (6.8-9.5) |
| | Answered late | 142 (134-164) | 40 (39-48) |
| | A refused get, median and p99 | 31 ms, 508 ms | 0.5 µs, 1.5 µs |
| | Largest node, MiB, against that at 100,000 | 1,913 against 1,610 | 1,543 against 1,499 |

Goodput *rises* under overload only because the mix changes. Transactions are shed first, and a read from memory costs a
small part of one. Timely transactions fall to 70% of their peak. Nearly all answers in the overload's second second are late.

A fault's backlog still fails no call: `bench faults` on that machine at 0217f92, with the nodes on four cores, missed no request in
nine kills, pauses and cut-offs at 60,000 and 100,000 requests/s.

What went wrong on the way:

- **Spells of 10 ms** took a crowded machine's noise for a queue, and throughput fell to a twentieth.
- **A client short of CPU** saw every answer 30 ms late whatever it sent, and closed its bounds to the least: 20,000 requests/s
  of 1,000,000. A bound is now put back if shrinking it for 200 ms has not made answers quicker. In a model that keeps 76% of
  the throughput. On a machine with twice as many busy threads as cores it only raised 20,000 to 60,000, so this case is still poor.
- **Any range without a holder counted as a fault**, which puts shedding off for ten seconds, and overload makes such moments.
  Now the holder must be out of reach, or missing for a second.
- **Shedding ended at every lull**, and took two seconds to begin again. A relapse now takes 0.2 s.
- **A refused locking read sent an unlock**, which was neither quick nor free.

### The long waits

**12 to 17 s at 400,000 requests/s.** One key was written faster than its lock could pass, and its queue had no
bound. It has one now. The waits are shorter only if callers have deadlines, though: the runs above still had
some of 11 to 13 s. A call that is sent back from such a queue now fails too while its client is shedding,
but a hot key's own backlog of under 4,096 calls is left to wait.

**7 s at a node's death.** A trace of the slow calls showed a transaction on a hot key that conflicted four
times, once after its coordinator had been silent for 2.9 s. Reading the code gave a cause that fits. A
coordinator gives up while its prepare is still held. Its abort finds nothing. The prepare then goes ahead, and
locks its keys until it counts as abandoned, which takes longer the older the transaction is. Requests now
carry their deadline, and a held one is dropped at it. Two later runs on a crowded machine had longest waits
at the kill of 3.7 and 3.1 s, but the wait of 7 s had not come in every run before either. The same trace showed
plain reads held by a new holder for 1.9 s after its failover, which was not explained.

**A hung disk.** A node's router called its own store on the caller's goroutine, so no deadline could end the
call. It now goes through the workers, at the price of a hand-off, and is sent again when overdue like any other.

### Bulk

A busy node first served bulk one request at a time, and rested after each for as long as it had taken. On a
crowded machine, where wall time is mostly waiting for a core, backups then took minutes. No page now
gives way for more than 50 ms.

### A follower's disk

Only the holder's disk was checked, so a follower went on filling until it stopped. A holder now refuses
writes if any live replica's disk is nearly full.

## Extensions

Some work learns only after its admission what more it needs: a commit its index entries (bug 4041), and a large request its pages (bug 4045). Only the last option was built.

| Option | Why not, or why |
|---|---|
| Take everything at once | The node that admits a commit may not know the indexes, which only the range's holder does. A message's calls are not known until it has been read |
| Give everything back, and wait for the sum | The request is in memory by then, so it would wait uncharged |
| Charge the rest without waiting | Three commits that fit the budget become nine times its size |
| Refuse if the rest does not fit at once | The sender would send megabytes again and again, and a large commit would never find the room free |
| Wait in the class *finishing* | Routers' frames hold its bytes while they wait for rows, which these requests hold: the same circle, only rarer |
| **Wait only for other extensions** | Work that has one waits for no budget, so each wait ends. It is charged to the budget too, which holds back new work |

So a request does keep its admission while it waits, but for nothing that others' admissions hold. That is the rule which the turns of large transactions already follow.
