# A standby that follows the chain

## The problem

A lost cluster cost ten seconds of commits, and then a restore: about 100 minutes at 40 TB, by estimate. Only a second cluster that has the data
already can serve in seconds. [The manual](../../docs/tasks/standby.md) has what was built, and [the architecture](../../internal/jobs/restore/doc.go) its rules.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Follow the primary's feed | It loads the primary, lacks the outcomes under own IDs, and proves nothing about the backups |
| One import for each link | Versions lose their timestamps, so there are no histories or reads as of a time. At 5 s, each range would remember 17,280 imports a day |
| Store versions under their own timestamps, and hide those above one time | Chosen. It reuses the restore's units, merge and block offers. A primary pays one test of a pointer for each request |

## Choices within it

- **The time lives in each range's state,** so a read asks nobody. That costs two changes of state for each range and stretch. With one, a reader that took
  one range's present to another would have to wait there, and for seconds if the job's node had just died.
- **Promotion erases.** Hiding the half-applied versions for good would need a rule in every read, export and collection. Tables know their time bounds, so
  finding them reads little else. The caches of newest versions and of deleted stretches must then forget the span. No earlier erasure had to, since none took a version that could be read.
- **An introduction is compared, and not trusted to agree.** In a sound chain it equals the standby's state, so laying it over would pass every test that uses the product alone.
  Comparing makes the standby as safe as a restore. The same code brings in keys that are new to the chain, and ends the outcomes that a restore of the primary has ended.
  It costs a scan of those keys, so the standby takes the lighter link while two chains go on.
- **`now` asks one range.** Where ranges are many or slow it otherwise goes by clocks, and a standby cannot be read at its clock's time.
- **It stops at a gap.** The comparison could bridge one, but feeds and reads as of a time would then be wrong for that period, unseen.
- **The first load has one time.** Loading a week of history would multiply it, and `backup history` has that past.

## The lost period

Commits, feeds and imports take "no version after T" as proof that the caller saw the present state. That fails if T is a time of the primary's that the standby never got ([520](../bugs/520-reads-of-lost-writes-passed-as-unchanged.md)).

`State.MayLack` is the one question, for commits, refreshes, feeds, imports and their dry runs. It is true before a recovery, and between a standby's applied time and its promotion.
A promoted standby also refuses reads as of that period, which would let a scan or a transaction that began on the primary go on in another history. Conditions compare values, and a purge takes its time as an age, so neither needs it.

**Not chosen.**

| Option | Why not |
|---|---|
| Count a promotion as a recovery | That refuses all earlier times, so no feed could go on after a planned switch, and backups and imports would look for a loss |
| End the period at each range's own last step | Ranges end at different moments, so a feed that runs through the promotion could be refused its own time |
| No period if a head was expected | A head does not show that the primary's clients had stopped |

**Costs.** A promotion takes at least 250 ms, the clocks' greatest offset. After disks were put back, transactions that read those ranges run again for up to a second.

**Not covered.** Times that an old primary gives out after the promotion, and keys that the backup never had. Only the cluster's ID tells those apart.

**Backups** of the promoted cluster must not cover that period either ([524](../bugs/524-backup-of-a-lost-period.md)). Each range names the moment at which the cluster's own times begin, and a full backup starts no earlier. A chain that follows lost history starts after it in the same way.
Every reader of a chain refuses a time before its start, so neither they nor the format change.

**Not chosen.**

| Option | Why not |
|---|---|
| Note the period as a loss in the link (F6) | Only feeds and standbys ask for that. Reads, restores and windows would still cover the period |
| A hole within a link | It would keep the earlier times, but needs a new field that plans, windows, joins and expiries all heed |

**Costs.** The new backup lacks the times before the promotion, which the primary's backup has. A consumer cannot catch up across a promotion from backups alone, even after a planned switch.

## What following costs

An early run on a busy machine lagged by up to 117 s, on 73% of the primary's CPU, while the primary loaded by import. Profiles showed that ordinary traffic costs a standby little, and bulk rows much.
Each replica sorted them into a buffer (31% of the CPU time) and wrote that as a table (20%), where an import's holder makes one table for all.

These are single runs of `bench standby` on a shared machine, in core-seconds of the standby's nodes.

| Large blocks go as | First load of 0.4 GB | Following the loading of 500,000 shipments | Following 25,000 requests/s for a minute |
|---|---|---|---|
| Batches | 20.1 | | |
| Tables, where their span is empty (`c5642d8d`) | 5.4 | 15.4 | 13.4 |
| Tables everywhere | | 8.3 | 11.3 |

The limit to empty spans came from a wrong guess, that a table among other rows costs an extra flush. A large batch brings one on too. What a table does cost is its span's entries in the caches, which a standby's readers must fill again; that was not measured.
So the last row was chosen.

Each look for a link still reads all manifests of the chain, of which there are up to about 170.

## Figures

[The manual](../measurements/earlier-figures.md#standby) has the method. The two kinds of run took turns. "Before" is the greatest lag during the first load and the loading of the ledger.
"Wait" is how long the virtual machine's cores waited for their host, in all: it disturbed the first run and the last.

| Run | Seed | Lag: before, median, most, s | CPU of standby, primary, core-s | Promotion, s | The primary's p99: reads, transactions, ms | Wait, s |
|---|---|---|---|---|---|---|
| 1.65 GB | 1012190251 | 12.2, 3.7, 11.3 | 66, 592 | 2.26 | 317, 422 | 467 |
| 10 GB, kills | 2433426571 | 37.8, 5.4, 15.5 | 225, 607 | 3.66 | 17, 70 | 2 |
| 1.65 GB | 4198179760 | 11.0, 3.8, 11.9 | 36, 411 | 2.10 | 9.3, 40 | 1 |
| 10 GB, kills | 2492460589 | 54.3, 5.5, 16.8 | 214, 617 | 2.73 | 42, 101 | 6 |
| 1.65 GB | 2408397610 | 9.5, 4.0, 14.7 | 31, 430 | 2.50 | 9.3, 35 | 2 |
| 10 GB, kills | 2952778538 | 42.8, 5.6, 17.7 | 227, 657 | 2.86 | 688, 848 | 44 |

The primary served the full rate in every run, with no failed request. At 10 GB it was over the latency limits, with caches of 48 MiB; the cause was not looked for.

The lag in those runs peaked while [links waited behind a full backup](../bugs/972-links-waited-behind-a-full-backup.md). These are the ways to share a node that were weighed:

| Option | Verdict |
|---|---|
| A full rate for each kind of export | Not built. Traffic would meet twice the rate for much of a full backup's hours |
| Incrementals first, within one rate | Not built. A full backup would hardly move while they use it all |
| Incrementals first, with a quarter of the rate left to the full backup | Chosen. On two shared cores, one full backup then took 17 s and not 13 |

With that, and pauses of at most 1 s and not 2 between tries of the storage, `c9820e63` gave the following. The two changes were not timed apart, nor in turn with the earlier build.

| Run | Seed | Lag: before, median, most, s | CPU of standby, primary, core-s | Promotion, s | The primary's p99: reads, transactions, ms | Wait, s |
|---|---|---|---|---|---|---|
| 10 GB, kills | 1570130881 | 52.5, 3.9, 10.1 | 228, 662 | 4.64 | 692, 864 | 39 |
| 10 GB, kills | 4208143823 | 40.4, 3.9, 8.9 | 216, 597 | 2.86 | 17, 70 | 3 |
| 10 GB, kills | 2948744499 | 49.1, 3.4, 9.7 | 222, 610 | 3.09 | 20, 93 | 10 |

Sampling ends with the traffic, shortly after an import's commit and a cut in the network. In each run the lag was then 9 or 10 s, and had not yet fallen.
One run of 130 s on three busy cores went past that point, with a third of the rows, a third of the backups' rate and 6,000 requests/s. Its lag peaked there, at 12.2 s: the link with the import's rows keeps to `backup_rate`.

## What failed

- **The pin held one chain,** as a restore's does. A standby that was cut off during a new full backup and an expiry then found the new chain's first links gone.
  Its pin now holds all later chains.
- **Two planted bugs were missed at first.** A scan consults a deleted stretch only on meeting a deleted key, and slowing the network did not make `now` go by clocks.
- **A gap in the simulator was the simulator's.** Its operator collects the outcomes under own IDs with no regard for backups. The standby stopped, as it should.
- **Tables were checked against crashes, and not against a horizon that moves back.** They need no flush, so a compaction could meet them under the empty cluster's later horizon. A review found that (bug 821).
- **A lag of 122 s on one starved core was the primary's,** whose links were late. The drill now reports the backup's lag beside the standby's.
