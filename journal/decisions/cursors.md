# Cursors: the consumer keeps the proof

## The problem

A cluster whose disks are put back passes through the same times again, with other writes. A feed's position was a bare timestamp, so the cluster had to work out
which history it came from. Four mechanisms and three system tables did that: records of outages, lineages in gossip, a receipt for each position, and a hash of the span in the timestamp's digits.

A follower wrote to the cluster's own tables twice a second, and stopped when they were down. Two feeds of one span could vouch for each other's lost position.
[Polling cost the square of its rate](../bugs/309-polling-feeds-cost-the-square.md). And a time cannot lie within a period, so a consumer that died in an import of 500 M rows began it again.

## Options

| Option | Verdict |
|---|---|
| Keep receipts, keyed by span | Ends bug 309 only. Each poll still writes. Not built |
| One epoch for the cluster, raised at each loss | Disks that are put back have the old epoch, and nothing tells them to raise it. Not built |
| A cursor with each range's log index | Exact, but hundreds of KB for 100,000 ranges, and splits and merges would have to be traced. Not built |
| A cursor with each store's position in its shared log | Chosen. At most 14 bytes a store, so 120 nodes fit in 4 KB |

A version is readable only once a majority has synced it, so the positions that an export names lie behind it on a majority. On resuming, each store is asked whether its
log still has its position. One that lacks it is a range's one old disk, which loses nothing. Two may be a loss, and the cursor is refused.

## What follows from it

- A cursor within a period adds that period's end, a key and a timestamp. Resuming reads only the keys from there on.
- A part is a hash of the key, so that it does not depend on ranges. It is applied after the export, so N parts cost the ranges N reads.
- A scan's cursor is taken before its rows. Taken after, it could prove a history that the rows did not come from.
- A backup link keeps the proof of its exports, so a consumer can pass between a chain and its cluster.
- A cursor has a checksum and no signature. Whoever forges one misleads only their own feed.

## Figures

An import of 10 M rows on three nodes, read by `waybill changes`. One run each on a busy machine, so only counts and CPU time are given.

| From | Versions | The nodes' CPU time, s |
|---|---|---|
| A scan's cursor before the import | 10,000,000, with 479 cursors among them | 7.1 |
| The cursor after version 9,376,910 | 623,090 | 0.4 |
| The scan's cursor, as part 3 of 16 | 625,207 | 4.5 |

So resuming costs what is left, and a part costs the nodes most of what the whole does. Filtering at the holder would save the sending, but not the reading. It was not tried.

## Cost

A bare time is now refused only for a loss that the cluster knows of. Two cases remain, both with tests that are expected to fail:

- A cursor does not say which stores shared a range. One old disk and one that is gone therefore count as a loss, unless the record shows that the first was made whole before the second went. That is a [known issue](../../docs/reference/known-issues.md).
- A store that is gone can answer nothing. If all that went back are gone without a record, that looks like three nodes which were replaced in turn.
  Refusing both would end consumers after ordinary replacements, to guard against three old disks at once. So that case falls under the guarantees' assumption of one.
