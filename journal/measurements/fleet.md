# From 6 machines to 120

This is what stood in the way of the first release at each step; [later runs](fleet-traffic.md) have a file of their own. The raw results of the runs for traffic and faults were not kept, only their plots. Every figure here is from a
single run on virtual machines whose speed varies, so small differences mean nothing.

## Checking from many clients

A read must be no older than any version acknowledged before it began. With one process that is an atomic load.

| Option | |
|---|---|
| Every client touches every shipment, and logs all its reads to be judged afterwards | 2 M records a second, and "before" across machines depends on their clocks: a weaker check |
| A client owns blocks of shipments, draws from the whole run's distribution, and keeps its own draws | Chosen at first. Every check stays as it was. Only the index's scan needs an exchange |

The price was that one key's requests all came from one client, which flattered the hottest keys. Since `5c4b3cb` any client sends any request, and
a note of it goes to the client that keeps the record. The clients swap notes in rounds of 50 ms, and a round ends nowhere before all have sent theirs, so rounds order
events without clocks. The keeper replays the notes through the same checks as a lone process. What is lost is a read that is stale only against another process's last two rounds.

| Also considered | Why not |
|---|---|
| Every client hears of every commit | Each would hold the whole record, or forget most of it |
| Notes through client 0, like the results | About 30 MB/s in bursts through one machine's tunnel, which would be in the tail that we measure |

At first each client imported its own stretch of the band. That gave twelve commit timestamps, and no import that spanned
10,000 ranges, so `dcf327a` has them write files for one job.

One run reported 2,023 wrong rows. A second run had been started from the saved record while the first was still
scanning, and its own scan then found every row right. The record is now saved after the scan.

## Bottlenecks

| Step | What we saw | Cause | Fix |
|---|---|---|---|
| 6 | A node with `--cache 2GiB` grew to 7 GB of 8 | Without cgo, Pebble's cache is on the Go heap, and `GOGC=400` allowed five of it | Garbage is bounded at 1 GiB (`de13a15`) |
| 6 | Half of the CPU was the kernel's | A page's first use is dear in a nested VM | None. The runs touch all memory once beforehand |
| 30 | 30 imports ran on 3 nodes | Each client sent all of them to one node | [Imports](../decisions/imports.md) pick a node at random |
| 30 | A packet for each request: 10,000 a second into each node | No one stream was ever busy enough to be batched | [Common rounds](../decisions/batching.md). At 200,000 requests/s, 20.3 cores became 18.4, and read p99 26 ms became 15 |
| 30 | Read p99 of 11 ms at 100,000 requests/s and 36 ms at 300,000 | Presumably a flush and a compaction holding both of Go's threads | At least four threads (`4c50649`): 7 and 24 ms |
| 120 | Collapse at 400,000 requests/s, with most nodes idle | The index had 200 ranges in a row, which the split dealt to nine nodes. The balancer counts a prepare as one request and a follower's work as none, so in a minute it moved only a third of them | The index has a twelfth of the ranges at any size, and splits deal finer (`b7d51b4`). The balancer's blindness stays |
| 120 | 23 of 180 imports queued on node 2 | They were slow to start together, and everyone's third try went there | Later tries are random too (`1b88015`) |
| 120 | At 600,000 requests/s, 11% of all requests failed over 225 s of faults, and went on failing between them | A hot key's waiters counted as backlog, which keeps a client shedding calls for every node | They no longer count, and are bounded apart (`3b126b3`). The next fault run, at a lower rate on larger machines, failed no request |
| 120 | With 1.2 TB on disk, 200,000 requests/s fell to 20,000 and stayed there. A few nodes refused 20,000 packets a second | Each abandoned part started a new errand every 0.5 s. An errand lived for 5 s and retried every 100 ms, in a packet of its own | Errands and retries back off (`e112615`). What first made those nodes slow is not established; their workers were in cold reads. Not run again at that rate |

Lowering the priority of flushes and compactions to nice 15 did not help: read p99 was 12, 15 and 22 ms at 100,000, 200,000 and
300,000 requests/s, against 7, 16 and 24 without. It was never committed.

## The hottest key

Among 100 M shipments, the hottest header takes 4.9% of the reads and 0.51% of the transactions, and the next two take 0.29% and
0.21%. At the target's 1.73 M requests/s that is 620 commits a second on one key, a fifth of them across ranges, while its
lease moves six times a second. Ten times the shipments would only lower it to 390.

The timestamps of its versions showed 300 to 370 commits a second on idle machines, and 20 to 60 once its queue had overflowed.
On one machine the rate does not fall with the queue's length, nor with lease moves, so the loss is CPU on the key's node.

| Attack | Result |
|---|---|
| A hand-over's prepares and resolves skip batching too (`da39223`) | Transaction p99 at 143 commits a second went from 344 to 249 ms, which is within the noise |
| Refused locking reads back off further (`bceb2e1`) | Spares the node thousands of refusals a second. Not measured alone |
| Its waiters stop counting as backlog (`3b126b3`) | At 1.2 M requests/s only 0.02% of the requests failed |
| Show the next transaction the write in flight | [Rejected](../decisions/hot-keys.md): the caller would see a value that may never commit |

A turn is still a round trip to the client and one of replication, about 3 ms here. So from about 700,000 requests/s the hottest
key queues, and soon after the second and third bring the late transactions above 1%.

## Packets

Six nodes and one client met the latency limits at 17,000 requests/s for each node. With 120 nodes and 12 clients they
did not at 1,700. A client sends to every node each 4 ms, so a node gets 3,000 packets a second from twelve, whatever
the rate, and a hand-over's parts cross links that carry nothing else. At 6,700 requests/s a node took in 7,700 packets a second;
one of six took in 4,600. A two-core machine was full when its node had 0.8 of a core: the kernel and the tunnel took as
much again, and the host 0.4.

We guessed that four cores would bring the tail within the limits. They did not: read p99 at 400,000 requests/s was 19 ms
against 14. Those machines were idle half the time, so the tail there is waiting: for the round, and for wake-ups of idle
virtual CPUs, of which a request needs six or more. That is inferred, not traced.

Longer rounds would save packets and break the limit for reads outright. What is left to try is fewer, larger client machines,
and a network without a tunnel in user space.

## A thousand nodes

The first three rows were found with 180 or 360 processes on 14 cores. After their fixes 36,000 ranges took 38 and 58 s, where
they had not been made in 135 s. Other work shared those cores.

| What we saw | Cause | Fix |
|---|---|---|
| Dealing out the seeds of a large split ran at 45 a second, and opened connections between all nodes | Twelve seeds for each store, all leaving the first three stores | A few go ahead and bear the rest, and a large cluster gets three for each store |
| Each round of splits waited for seconds | A route that the directory lacked was asked of all members, in order of number, 50 a second | The neighbours' stores are asked first, and the others at random |
| 39,000 forwarded requests for 36,000 splits | A route whose stores had all lost the range was never replaced, since forwarding worked | It is looked up again: 1,300 |
| Seen by reading | Every 32nd split waited for a commit of the ID counter | Blocks double, up to 2,048 |
| 1,008 nodes collapsed at 390,000 of 504,000 ranges. One machine's nodes refused a million requests | Each publisher had 32 reads at the directory. Nodes that it kept waiting then asked all members where it was | Publishers share 1,024 reads, nobody surveys for the directory, and a cut keeps both halves in the cache |
| They made all 504,000, and collapsed as rows were loaded. Some 25 were killed for memory | Transactions' lookups, presumably for rows that the directory did not have yet, went to all members: 2,300 connections a node | Surveys slow down with the cluster's size, and end after 3 s. Tried only with 100,800 ranges |

We had guessed that gossip would be the trouble. It never was: 1,008 nodes were all live within 6 s. What remains:

- The directory is one range, and its holder was the busiest process by far. It takes a scan for each descriptor.
- A router keeps every link that it has opened.
- The large splits came out uneven: 382 to 3,587 replicas on a node, and 151 to 562 in the smaller run, which the balancer levelled
  within a minute. We suspect that it moves seeds before they have been split, but did not trace it.

## The data run

A first try had 120 nodes and 1.2 TB. Sorted imports cut every range in two, since an import spread itself over four ranges for each node,
and with 115,000 ranges an incremental took 3 s. It was never finished, and its records are lost. An import now leaves ranges whole if it
already meets many.

The second had 60 one-core nodes, which give the most disk for their cost, and was rehearsed on six. Six nodes hid everything below, since
there each holds half of all the ranges.

| What we saw | Cause | Fix |
|---|---|---|
| The import took in 0.5 M rows/s, with about ten nodes full and the rest half idle | Parts went in key order, and runs of 42 ranges share their stores. The abort went the same way | Parts are interleaved, and steps go at random (`8893d4d`). The abort then kept 53 nodes full and took 121 s. The import reached 0.6 to 0.9 M rows/s, on a cluster that was still recovering |
| After all nodes were restarted under traffic, five never got their leases back. Later five more stopped answering | Each urgent event searched the whole inbox. That was 50 to 63% of their CPU, and held the lock that the loop needed to empty it | Urgent events pass at most 4,096 others (`6ffa2ba`) |
| Restarted with that fix, the first five still did not catch up in 150 s | Thousands of held and relayed requests from the clients' backlog took their one core | **None.** They recovered within half a minute of the clients being paused |
| 32 of the 752 loading imports failed, most of the first twelve with "input was lost" | Not traced. Sorting nodes were at full CPU | None; the workload runs them again |
| The restore of everything stalled at 73% | Profiles of three stuck nodes show them receiving and checking blocks; one had 0.9 GB of them on its heap. Every node keeps about 16 in flight, wherever they go, and sends one again whole. Replicas were being copied too. `GOMEMLIMIT` may have made it worse | **None.** The next thing to try is a limit for each receiver, granted before a block is sent |
| The restore to the end stood nearly still for a minute or so | Not traced. One node was far behind, with a queue of snapshots | None |

Lowering `import_rate` did not help the stuck nodes, whose trouble was the inbox. The restart was meant to save time, and cost about ten minutes. To leave time for the
restores we then stopped the scan of the source, and so lost the run's report with its latencies by second.

## The course of the runs

Each account is as it stood at the first release. [Bulk work](../decisions/bulk-flow.md), [routing](../decisions/routing.md), [overload](../decisions/overload.md) and
[hot keys](../decisions/hot-keys.md) say what was done about it since.

**Traffic.** The small nodes ran `b7d51b4`, and the large ones `3b126b3` with faster splits. At the last rate the first client's machine was
80% busy. Afterwards all 700 M rows were compared, in 32 to 38 s.

**Faults.** The rate was the highest tried whose transactions met their limit. The lost machine and the one that lost power may have shared
ranges, which would then have had no majority until the restart. The zone was cut by dropping what its machines sent.
An earlier run, on 120 small nodes at 600,000 requests/s and commit `b7d51b4`, also had no wrong answer, but failed 11% of its requests:
a hot key's queue made its client shed other calls too. That is fixed, but was not run again at that rate.

**Data.** The run began on a build from before `8893d4d`, and the restores had `6ffa2ba`. The rates count four cores on these nodes,
since a node runs at least four threads. The stalled restore was stopped after 700 s.
The restores went into new clusters on the same machines, after the source's stores had been deleted. In the one that stalled, a few nodes were sent more blocks than they could take,
and 229 of 2,464 ranges had no holder. **That is not fixed.** Nothing bounds what all the nodes together send to one.

**The run was not smooth, and has no figures for latency.** Five minutes into the import all nodes were killed, to start them with a fix. Ten then fell into a livelock,
which is fixed in `6ffa2ba`, and were started once more. Some ranges were away for minutes. Even fixed nodes did not catch up under the clients' backlog, so nineteen clients were paused for
most of the last 13 minutes. So 26 M requests were answered, all rightly, and 14 M failed or were never sent. The scan of the source cluster was stopped after about a fifth, with no difference found.

**Headroom.** The larger size had all the changes to routing up to `8893d4d`, and the smaller only the first of them.
One of the 17 machines was shut down for good under traffic; latencies rose 2 s before its last answer. No request failed, and the longest wait was 2.4 s. Reads had their old p99 back
after 3 s. Transactions' stayed at 460 ms for the 10 s that were left, probably because each node finds out for itself that a peer is gone.

**504,000 ranges did not work.** The 1,008 nodes made them in 116 s, but the directory, which is one range, fell behind. As the rows were loaded,
nodes asked each other for routes until each had over 2,000 connections, the machines ran out of CPU and then of memory, and leases were lost. The cluster had not recovered a minute
after its clients stopped. Such asking now slows down as a cluster grows, but that size has not been tried since.
