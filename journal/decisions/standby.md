# A standby that follows the chain

## The problem

A lost cluster cost ten seconds of commits, and then a restore: about 100 minutes at 40 TB, by estimate. Only a second cluster that has the data
already can serve in seconds. [The manual](../../docs/standby.md) has what was built, and [the architecture](../../docs/architecture.md#standbys) its rules.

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

## Figures

One run of `bench/standby.sh`, with both clusters, the clients and the blob server on three cores of a machine at a load of 200. So they are no benchmark.
The ledger mix ran at 5,000 requests/s on 1,000,000 shipments (7.75 million rows, about 1 GB), with links every 5 s, two imports and a purge.

| | |
|---|---|
| Promotion, with the job's node killed as it began | 2.7 s, and then equal fingerprints |
| Lag | Median 8.0 s. At most 117 s, in a period that includes catching up with the load by import |
| CPU time of the nodes, in that period | Primary 143 s, standby 104 s |

The aims were a lag of at most 15 s and half of the primary's CPU at the main job's full rate, and a promotion in 10 s at 10 GB. None of those has been measured.
At this low rate most of the work is imported rows, and for those the standby is the slower: each replica builds its own batch, where an import's holder makes one table for all.
Tables would need care, since one may survive a crash that loses the state before it (R2).

## What failed

- **The pin held one chain,** as a restore's does. A standby that was cut off during a new full backup and an expiry then found the new chain's first links gone.
  Its pin now holds all later chains.
- **Two planted bugs were missed at first.** A scan consults a deleted stretch only on meeting a deleted key, and slowing the network did not make `now` go by clocks.
- **A gap in the simulator was the simulator's.** Its operator collects the outcomes under own IDs with no regard for backups. The standby stopped, as it should.
