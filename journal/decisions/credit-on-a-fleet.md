# Credit on a fleet: no cut for rounds, or for a few late timers

## The problem

[On 30 servers with cold data](../measurements/where-the-time-goes.md), requests waited in their clients for up to a minute, while the nodes had idle cores. The busiest nodes had cut their [credit](overload.md) from about 600 calls to 30.

## How we knew

That run had sampled each node's metrics. These are the medians of its 1,316 spans of 10 s in which a node held leases, by the node's credit. Times are geometric means, as in the regulator.

| Credit | Spans | A commit, ms | A timeline, ms | Load | Idle cores, % | Gets a second |
|---|---|---|---|---|---|---|
| Over 400 | 680 | 18 | 0.1 | 0.9 | 33 | 65,000 |
| 120 to 400 | 297 | 21 | 0.2 | 1.0 | 28 | 60,000 |
| 60 to 120 | 150 | 32 | 0.3 | 1.3 | 20 | 67,000 |
| 35 to 60 | 137 | 36 | 0.4 | 1.4 | 19 | 62,000 |
| Under 35 | 52 | 39 | 0.5 | 1.6 | 19 | 53,000 |

- **It was not the misses.** Reads were far from their target of 5 ms. The load was that of the commits.
- **A sound node was already at its target of 20 ms.** The target is three times what a commit takes with no queue, which was learned only with at most 16 under way. A node that idle has no [beat](beat.md), and its clients no gaps.
  So all nodes also counted as loaded throughout, and jobs always gave way.
- **Only the tolerance kept credit up,** and two late timers in a row took all of it away. They also reset the throughput by which a cut is judged, so that each such moment allowed a further loss of 15%.
  The run did not record its timers, so this step rests on the model below.

## What was done

1. While no sender is held back, the time of a commit with no queue creeps up to that of the quickest periods, to 20 ms at most.
2. A late timer ends the tolerance only after senders have been held back for 0.8 s.
3. It no longer overrules throughput. A cut that costs 40% is undone.

The package's model got that node: commits of 4 ms when idle and 18 when busy, one timer in five 12 ms late, and 32 senders that offer 70% of its capacity for a minute.

| Commits then take | The slowest call before | After | A backlog of 10 s of spare capacity was gone, before | After |
|---|---|---|---|---|
| 25 ms | 13.8 s | 25 ms | Not in 40 s | 10 s |
| 36 ms | 11.8 s | 36 ms | 35 s | 10 s |
| 80 ms | 41 s, and a third never sent | 80 ms | Never: it grew tenfold | 30 s |

## On the fleet

[The next runs](../measurements/where-the-time-goes.md#the-third-table) traced each regulator. Their hosts were worse, so they do not show what the change gains alone.
Sound nodes learned a time of 12 to 19 ms, and kept a credit of 350 to 3,000 with commits of 15 to 50 ms. But there were two more causes of cuts.

- **Locking reads that missed took all the workers,** whenever a disk stalled. Whole batches then waited and counted as late, by a factor of up to 130, and credit fell under one call. They now wait among the cold reads.
- **Commits took over 200 ms on sound nodes,** in up to a quarter of the periods of half a minute, most likely behind robbed peers. That is still so.

| Periods of 50 ms on nodes with traffic, % | With a sender at a credit of under 60 | With late batches | With commits over 200 ms |
|---|---|---|---|
| In seconds when a read of the disk took over 5 ms: at 1.1 M requests/s, before that fix | 59 | 16 | 10 |
| At 865,000, after it | 27 | 2.5 | 14 |
| In other seconds, before | 3.7 | 1.3 | 1.5 |
| After | 4.1 | 0.5 | 2.6 |

## Options and wrong guesses

| | |
|---|---|
| *One client with a backlog keeps all senders counted as held back* | Wrong. In a simulated cluster its credit grew to four times its use within a second, and the others' reads had a p99 of 3 ms |
| *Three processes on this machine would show it* | They were short of cores for real. Their trace did show the tolerance falling from 800 ms to 20 at single late timers, with nobody held back |
| A target of 50 ms | Under real overload every transaction would then miss its limit |
| Learning the time with no bound | It follows a queue that grows slowly, and credit is never cut |
| A window for reads, apart from that for commits | [Built later](credit-for-reads.md). It would spare the reads, but transactions would still have queued. It needs a new field, and old clients would gain nothing |

**The price.** A node that is really short of cores cuts its credit about a second later, and its cuts overshoot and are undone. One whose load crept up settles at commits of 60 ms in place of 20.
`test/overload`, at three times the capacity, ran once on each of 14 shared machines. Under the old rule 20, 25 and 46% of the prompt transactions were also timely, and under the new 0, 4, 5 and 11%.
As many were prompt: 50 to 74 for each 100 calls of capacity before, and 57 to 82 after. Neither leaving out the first change nor never undoing a starved node's cut mended that: they gave 3 to 7%.

**What stands in the way.** While commits take over 60 ms and a backlog stands, cuts are still tried every few seconds, and cost a sixth of the throughput.
