# Bulk work: the receiver fetches

**Problem.** A restore on 60 nodes [stalled at 73%](../measurements/fleet.md), with nodes full of blocks that they had been sent more than
once. Twelve processes on one machine show the same if one is behind a proxy that passes 4 MB/s each way. Three things were pushed at it:

- A block travelled inside its request, on the stream that also carries the router's pings. The node then seemed silent, so
  the router sent the block again, or had another node relay it.
- Leaders pushed entries of 4 MiB. What did not fit a peer's queue was dropped, later entries were sent anyway and refused,
  and every probe sent the first again.
- Sorted rows shared a gRPC connection, with its 8 MiB windows, with lookups.

All timings here are from a machine that other work kept at a load of 20 to 90 on 22 cores, so they are rough. The byte counts are not.

## Options

| | |
|---|---|
| Push, with a window for each sender | What there was: 64 MiB of blocks a node, 8 MiB of entries a range. The sum at a receiver grows with the cluster |
| Push after the receiver grants credit | Reasoned, not built. The sender must queue what waits, and drop it when that queue is full, which is the old fault. A grant needs an expiry in case its sender dies, and a range's small and large appends would race on two connections |
| **A header goes as before, and the receiver fetches the rest** | The fetch is the grant, and cannot leak. The leader keeps nothing, since its log has the entries. Order is that of the headers |

Fetching has a gain that we had not planned. Raft's repeats still come, but cost a header, because the follower looks in its log
first and answers a repeat as it would an empty append. So neither Raft nor the router had to learn about slow links.
It costs a round trip for each large entry or block, and one more copy of it in memory.

| 530 MB that do not compress, 12 nodes | Import, s | Sent to the slow node, MB | Restore, s | MB |
|---|---|---|---|---|
| Push, one run | 46 | 950 after four minutes, and still rising | 29 | 306 |
| Fetch, one run | 54 | 198 | 24 | 92 |
| With the two changes below, three runs | 30, 36, 39 | 143 to 150 | 19, 25, 27 | 91 to 102 |

The node's own replicas are about 135 MB, or 165 in the second row. In a restore it reads a third of that from the blob server, which was not
behind the proxy. Pushing did end here, unlike on the fleet, but only because majorities went on without that node.

Fetching only the entries was not enough. With blocks still in requests, an import of 48 MB on four nodes took 48 s and sent
the slow node 118 MB. With both it was 15 s and 50 MB.

**Fair shares were wrong.** In the second row the import took just as long as the link needed for everything. The node split its
link between entries that nobody waited for and the blocks that everybody did. After a slow fetch it now takes that peer's entries one at a time. It
also took as many tasks as any other node, six of up to 24 MB, and so a node now starts with one. With three nodes and a slow one that
holds no lease, 530 MB take 19 to 20 s, in which it is sent about a tenth of them. The import still waits for that one task.
Giving it to a second node as well would end that, but is a resend on a timer.

When the logs no longer reach back, entries that were fetched are overtaken by a copy of the range: catching up on 640 MB took 775.

**Not solved.** The limits are counts of fetches. They keep a link's queue short where connections share it fairly, as through the
proxy. A router with a very deep buffer would still delay pings, and was not tried.

## 200 imports at once

We expected the jobs' roster to be the whole trouble, and fixed [that](jobs.md) first. The test then passed, but it had passed before too,
in all but memory: its rows had 250 bytes. With 200 commands that each import 48,000 rows of 62 bytes, on four cores, it was another matter.

| One run each | Done | Jobs started |
|---|---|---|
| The released program | 45 after 100 s | 253 |
| With claims off the roster, and callers that wait for a sorter | 47 after 100 s | 305 |
| And two small imports at a time on each node | 200 in 28 s | 200 |
| The same, four commands at a time | 200 in 30 s | 200 |

Over half of a node's CPU was in the scan that precedes a commit. Small imports split nothing off, so they share a range. Each
step of any of them changes its state, and a scan that finds the state changed starts over. Also, once any import had committed
there, all of another's rows counted as changed, whatever their keys. The second was simply fixed, in the same step. For the first,
a finer test of what changed would be the real cure, but it guards rule I4, and waiting costs nothing here.

Imports whose keys all interleave commit one at a time, and each scans the others' rows. They made about 50 in 100 s, whether four or 200 ran at once.

One later run started 264 jobs for 200 imports. The 64 extra are as many as one transaction submits, so we take it that one took longer than
its callers' 3 s. It had read its records one by one. It now reads them together, and a node that reaches the table is waited for.

The largest node had 5.7 GB before, at `GOGC=400` with no limit. Every sort of over 1 MB took a buffer of 33 MB, and gRPC buffered
every waiting caller's input. A node's live heap was afterwards 103 MB, in one sample.

## A full disk

The disk was looked at once a second or oftener, and others heard by gossip, while every node had 64 MiB on its way. Writers now reserve first.

- A follower cannot refuse at 95% as a holder does, because the abort that frees the space comes after those entries in the log. It goes on to 99%.
- A holder reserves three times its block, for what other holders will send it meanwhile.
- A reservation that only other reservations are in the way of waits. Failing it would refuse imports that fit.

On real file systems of 200 to 300 MB the jobs then failed properly, and two of four clusters stayed full for good. The log holds
links to an import's files until it has 512 MiB. It now keeps at most a quarter of the free space.

Repeating those tests side by side found two more. In one run of 24 a disk of 360 MB still filled, and Pebble stopped the node when it could
not write its manifest. Its last 5% are less than a segment of the log, so new data now leaves 192 MiB of a small disk. And some disks
stayed full because the deletion of the aborted rows sat in a memtable, so a node that is short of space now flushes every second.

## Storage that hiccups

The S3 library's source showed three things. Its chain of credentials drops a source's error and goes on anonymously, so one throttled
fetch became a final 403. It reads a credentials file once, so keeping one client for good would have missed a new key. And when it learns a
bucket's region from a refusal it counts on its own retry, which we turn off. The last is handled, but was not tested: it happens only at Amazon.

A call in a job now waits as long as its tasks would: a minute, plus a quarter of the job's age. A server that has never answered gets
5 s, since that is usually a wrong URL.

## Where an import's CPU goes

An unsorted import of 1 M rows among 2 M live ones, beside light traffic, had 7.0 s of samples over three nodes. The engine's `Ingest` was 3.3 s of that,
its searches for existing keys 0.6, and flushes and compactions most of the rest. Reading, sorting and sending were about 1 s. A
restore's 5.7 s for 2 M rows were 2.0 for writing the files and 0.8 for building them. So little is to be had outside the engine, and we changed nothing for it.
Three alternating runs against the released program showed no difference beyond the noise: 2.5 to 3.4 µs a restored row against 2.8 to 3.2, and 9 to 13 µs an imported one against 12 to 16.
