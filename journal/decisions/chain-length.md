# Making a restore's time independent of the chain's length

## The problem

On an idle machine, a million rows took 2.77 s to restore from 170 links and 1.13 s from one full backup, in single runs.
The aim is 1.5 times at most. Planning 170 links of 60,000 spans took 18 s before any row moved.

All other figures here are from a machine at a load average of 80 to 190, so CPU time is given where it was measured.
The chain has a full backup of 140 MB and 218 MB of increments.

## One streaming merge

The first guess was the heap of 170 readers. A tree of losers replaced it (the heap is in 9343283), and in a profile of
`BenchmarkMerge` ordering fell from about 1.1 s to 0.5 s of 3.6 s. Reusing each reader's block buffer took out another fifth.
The benchmark's wall times were too noisy to confirm either.

Real processes showed that the merge was the smaller part. Each line adds to the one before, and gives two runs:

| CPU seconds for a restore | Nodes | Blob server |
|---|---|---|
| One full backup, for comparison | 10.2–11.1 | 0.1 |
| 170 links, with the tree and the reused buffer | 15.3, 15.2 | 1.6, 1.6 |
| Credentials looked up once; units fitted to the merges | 14.1, 12.4 | 1.3, 1.2 |
| Small links gathered into one object | 12.9, 13.7 | 0.7, 0.8 |
| A link's small part of a unit read in one request | 12.5, 12.1 | 0.7, 0.6 |

- The S3 library remembers credentials but not their absence. Every anonymous request read the credential files again,
  with the others waiting behind it.
- A floor on a unit's size gave a long chain about 16 units for 12 merges, so most stood idle during the second round.
- Each node wrote its own ranges, so a link of 1.3 MB lay in 13 objects, and a restore made a request for each range of
  each link. Nodes now hand up to 6 MiB of a link to the job's owner, which stores it in key order. That also saves
  a dozen uploads a backup.

What is left is hashing and decompressing 2.6 times the bytes. A dry run, which does nothing else, still takes 3.7 times
as long as for one full backup. So the ratio for a real restore depends on how long ingestion takes, and will rise as that
gets faster.

On the idle machine of the first figures, the restore of 170 links now takes 1.47 s against 1.32 s, as medians of three.

## Compaction in tiers

Merging eight links at a time cuts the layers for any time in 170 links to 18 at most. It cuts bytes only where keys repeat
within a run, and these writes are uniform. So a compaction also merges the whole chain once the increments weigh half as much
as the full backup. Against one full backup, as medians of five:

| | Restore | Dry run |
|---|---|---|
| Streaming merge alone: the end; just before it | 1.08; 1.28 | 3.70; 3.74 |
| Tiers, which serve the time just before the end | 1.06 | 2.20 |
| The whole chain merged, which serves the end | 1.04 | 1.24 |

The first line's two restores do the same work, so their difference is the noise. Both approaches stay. Compaction added
487 MB to a chain of 358 MB, so it runs only when asked.

A first sketch chose merged links greedily from the newest backward. A later tier can straddle the end of a whole-chain merge,
and the greedy way then steps over the best link there is. The planner takes the cheapest way by weight.

## Each key's last version kept apart

Not built. It saves reading a key's older versions within one link, which pays for hot keys and for a full backup's 25 hours
of history. In this chain a link holds about one version of each key that it has, so it could save nothing. It would also
change what every export writes, where a merged link gives the same for any run of links.

## Planning

Cutting units of 256 MiB means reading every link's index down to its spans: ten million references. Estimating from a few
links was considered, and fails when each link has keys of its own, as a ledger's new shipments do. So the plan is first cut
into at most 64 sections from the tops of the indexes, and each section into units when its turn comes.

The first units now take 0.3 s, or 1.5 s at 20 ms a read. The whole takes no less than before, 19 s or 87 s, and runs beside
a restore of 10 TB. This measures the planner alone: no cluster of that size was restored.

## Export memory

The budget of 64 MiB allowed four exports, by a formula. Measured, the live heap grew by 62 and 71 MiB in two runs with a fast
blob server. That includes the engine's iterators and the blob server, but it was over. Objects went from 8 to 5 MiB, and six
runs then peaked between 46 and 60 MiB.

On a faster machine the same measure gave 61, 65 and 66 MiB, while a heap profile at one such peak held 43. The measure was
read after the collection had returned, so it counted the garbage made meanwhile. The benchmark now reports that figure beside what
the collection found live, which was at most 59 MiB.
