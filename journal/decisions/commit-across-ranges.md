# Committing across ranges: the anchor decides last

## The problem

A hand-over writes a shipment's header, which may be one of the hottest keys in the cluster, and index rows
in one or two other ranges. It must be atomic, survive the loss of whoever coordinates it, and apply once
however often it is resent. The figure that matters most is CPU for each row, within 50 ms at p99.

## Options

The counts follow from the protocols.

| | All ranges prepare in parallel | The other ranges prepare, then the anchor commits |
|---|---|---|
| Log entries, for n ranges | 2n | 2n − 1 |
| Rounds of replication before the reply | 1 | 2 |
| The anchor's keys are locked | until resolved: 2 rounds | never |
| Other ranges' keys are locked | 2 rounds | 3 rounds |
| Records left behind | one in every range, until all have resolved | one, the outcome that every commit stores anyway |
| Finishing an abandoned one | ask every range, refuse at one that has not prepared, tell all | ask the anchor |
| A split during a resend | the list of participants must stay the same across attempts | does not matter |

The design started from the first. We took the second, known as the last-agent optimisation. It costs a
round. In return the hot header is written exactly as in a one-range transaction, so readers pass below it instead of waiting, and there
is one place where the outcome is decided, by the code that already decides one-range commits.

Later the first was built too (`5669f20`, taken back in `3fc96a4`), without its recovery, which costs nothing while no fault occurs. Three runs
of each in turn, three nodes on 12 cores. The ledger mix had 300,000 shipments in 1,500 ranges, at 120,000 requests/s for 10 s. In the
third pair the machine lost time to its host.

| | All in parallel | The anchor last |
|---|---|---|
| Ledger mix: row operations per core-second | 17,758, 18,014, 17,604 | 20,172, 20,843, 19,852 |
| Reads' p99, ms | 23, 23, 60 | 17, 15, 1,253 |
| Transactions' p99, ms | 37, 40, 102 | 36, 32, 1,327 |
| One hot header at 1,000 commits/s: p99, ms | 13, 13, 11 | 10, 10, 12 |
| The same at 3,000 | 2,189, 2,304, 4,819 | 17, 18, 34 |

We expected the saved round to show in the p99, and it did not: the header is then a part, and its readers and next writers wait for its resolution.
That build does not let an early read see a part, which might narrow the last row's gap but not the first's. The anchor stays last.

It would be the wrong choice across data centres, where a round is tens of milliseconds.

## The anchor

It was the first key written, so a program that wrote its index first made its hot header a part. Now it is a locked key, or else one that a
holder has lately named as contended, or else one that was read. The client chooses, since the anchor is in the ID. A caller's own ID fixes the
anchor elsewhere, so such a transaction's hot key is still a part.

## What a hand-over costs

| For two index rows in two other ranges | Before | Now |
|---|---|---|
| Log entries | 5 | 5 |
| Rounds of replication that they need | 5 | 3, if each index range has another entry within 0.2 s; its resolution goes with that |
| Goroutines | 3, and a worker for each local request | 1 |
| Requests and log entries an hour later, to remove the attempt's record | 2 and a share of one | None, unless the lease moved |
| Records set and removed on each replica | 3 | 3 |

`bench handover --rates 120000` takes what each kind of transaction adds to the servers' CPU time in the ledger mix, three times each.
A profile of the first release, on a busy machine, gave 210 and 1,070 µs, which is five posts.

| | Post, µs | Hand-over, µs | In posts |
|---|---|---|---|
| On Pebble (`914d04f`) | 302, 361, 340 | 899, 1,275, 974 | 3.0, 3.5, 2.9 |
| On the new engine (`c3c9b8f`) | 203, 197, 249 | 762, 695, 769 | 3.8, 3.5, 3.1 |

That missed the target of two and a half. Three rounds of replication are three posts' worth of Raft already, and the prepares and resolutions
were packets of their own between nodes. [The next section](#making-it-cheaper) has what followed.

A resolution could have been a field of the next command. Keeping it back as a command of its own saves the same messages, and changes no format.
Whoever meets the part has it sent at once, and so waits one round.

Not built: parts with no record, kept only in memory, which a failover would lose while the anchor commits. 
## Making it cheaper

A profile put 180 µs of a hand-over in the coordinator's goroutine, about 110 in the streams between nodes, and 6 of its 11 writes on each replica
in records that are gone a moment later. Little of it was instructions. Each of a hand-over's ten steps runs milliseconds after the last, and finds its memory cold.

| Change | Why |
|---|---|
| Records of parts and attempts stay in the replica's memory until the applied index is stored (`ec27a67`) | The log has them anyway. Five writes are left, and a new holder reads nothing from the disk |
| An attempt is a state machine, driven by its answers (`8a786a8`, `0bb5695`) | No goroutine, growing stack, context or timer unless a first try fails |
| Prepares and resolutions to a peer go in a parcel with the beat | No packet of their own. They wait for the beat, which adds 1 to 2 ms to the p99 |
| Commands are encoded when proposed, and small tables are arrays in place (`95dadaa`) | Fewer misses that depend on each other |

Only stores that share ranges are peers, so in a large cluster most parts still go by the router. Once that too needed no goroutine, we asked whether the parcels
were still worth their 200 lines. In the quiet ledger mix at 120,000 requests/s, on a busy machine, three runs gave 38,100, 39,900 and 42,700 row operations per core-second with
them, and 37,800, 36,500 and 38,500 without. They stay.

`bench handover` with 16 handles, on an idle machine. The first two rows alternated, and the later commits have others' work on the loops and the engine too.

| | Post, µs | Hand-over, µs | In posts |
|---|---|---|---|
| Before (`fb5fb21`), 5 s | 285, 236, 240 | 932, 505, 380 | 3.3, 2.1, 1.6 |
| After (`1a944f0`), 5 s | 175, 209, 177 | 426, 352, 462 | 2.4, 1.7, 2.6 |
| After (`c37b97a`), 12 s | 249, 223, 206 | 251, 276, 359 | 1.0, 1.2, 1.7 |

The measure is poor. It is a difference of a fifth between two clusters, so 5% of noise in either moves it by a third, and even the old code met the target in two runs. It also charges
the posts with the syncs and packets that any write starts. The difference between two profiles, which shows where the time goes, gave 425 µs after the first three changes and 365 after the fourth.
We take a hand-over to cost about two posts, and would not trust the second digit.

Not built: resolutions as a field of the next command, which we put at 15 µs by counting what two entries in a shared message cost.

**A bug on the way.** The coordinator took routes from the node's own replicas, which know the holder best. But during a split the store finds a key, for a moment, under the replica
that has given it away. The key got two parts, which the holder refused. `TestTransfersUnderLeaseMovesAndSplits` met it, after it had been on the main branch for ten minutes.

## Many at once

16,000 commits across the same two ranges took 5 to 10 s, and up to half failed. Each searched all intents. The delay made holders take
live parts for abandoned, and bar them, and the retries added to the load. Intents are now indexed by key, and a part is settled early only
if it is in somebody's way. That left 2.5 times the CPU of the same commits in bursts of 1,000, much of it in the coordinator's
goroutines and timers. With one goroutine for each transaction, and admission by credit, it is 1.1 to 1.3 times (`TestBurstOfCommitsAcrossRanges`, on a busy machine).

## How it keeps the rules

- X1: every other range, read-only ones too, replicates a part that locks what it read and wrote. The anchor
  validates its own reads at the commit timestamp, which is at or above every vote.
- X2: a part names its anchor. Its holder waits half a second, or ten if the part holds nobody up, has the anchor bar that attempt unless it
  committed, and resolves it. Barring an attempt leaves the transaction free to try again.
- Two attempts that want each other's keys would wait in a circle, so the younger yields.

## What nearly went wrong

A prepare can be delayed, and arrive after its attempt has committed and been resolved. The range has no
record of it any more, prepares it again, finds it abandoned, hears "committed" from the anchor, and would
write it a second time: a counter would count twice, beneath reads already served. Keeping a record of every
resolved part would cost a row each. It is not needed: resolving raised the floor to the commit timestamp,
so the copy's vote is above it, and a commit is never below a vote that it counted. Such a part is dropped
(`TestDelayedPrepareAppliesNothing`).
