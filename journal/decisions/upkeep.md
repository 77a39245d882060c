# Load, bytes, splits, merges and collection

All figures are single runs of `go run ./test/scale` on a shared 32-core machine whose load average was
between 40 and 170. They compare options; they are not the product's speed.

## When to split by load

A fixed threshold has a cost here: ranges that are busy batch their writes, and a cluster of three at
300,000 requests a second would be cut into 300 ranges for no gain. What balance needs is only that no
range be a large part of a node's load. So the threshold is the greater of `split_load` and an eighth of
the mean load of a node.

Keys are sampled only while a split is being chosen. A ring of recent keys in every replica would have been
simpler, but with 4 KiB keys it has no useful bound on memory. The sample is kept in order of arrival,
which tells sequential keys from a hot band: if the later half lies beyond the earlier, the median is
already cold when the split happens. Then only the tail is cut off, at most every 20 s.

## Three measures that must not fight

Levelling counts, load and bytes separately would have each undo the others. One combined score was
rejected, since it promises nothing for any single measure. Instead they use different ranges: weight is
shed only with ranges heavier than the mean, and counts move a heavy range only if it fits under the
receiver's limit.

- In the simulation, a band on six nodes in three zones stayed at 1.9 times the mean, and on thirty at 2.8.
  The hot node could not give to nodes of its own zone, since a holder cannot be removed. Such a move now
  goes through a follower: lease, replica, lease. The figures became 1.0 and 1.2.
- On twelve real nodes the hot node reported 2 requests a second just after a split, because the new pieces
  had no readings yet. Gossip now gets at least the node's total for the last second.

## Writes

On 120 machines, an index that is only written to lay on nine nodes and overloaded them. A prepare counted as one request, at the
holder, though it costs about fifteen reads on each of three nodes. Weighing writes more in the load was rejected: load is shed by moving
leases, mostly to followers that do the same work already. Writes are instead a fourth measure, counted in entries on every replica and
shed as bytes are. In the simulation of that case the busiest of 120 nodes went from 6.6 times the mean to 1.5 in 30 s, with three
times the fewest possible moves. It has a wide tolerance and waits five seconds more, since a replica can be half a gigabyte.

That left leases blind. A node could be 29% above the mean in writes and 14% in requests, and a range of prepares split no sooner than one of reads. So leases
are now levelled by *work* after all, but a follower's part counts as a base that no lease move takes away, and such a node gets fewer reads instead.
The weights, ten reads for an entry on each replica and ten more on the holder, come from a post's 200 µs on three nodes and are not tuned.

The first version moved replicas for ever on 27 idle nodes, at 14 to 26% of a core each. A move is several entries, so the node that moved the most looked the busiest.
The simulation could not show it, since its moves cost nothing. Entries that only move a range or a lease no longer count.

## Fifteen thousand splits

Ranges are born on their parent's stores. On 30 nodes, 15,000 splits left three nodes with nearly all
replicas, which the balancer then moved at about 150 a second.

| Change | 15,000 splits took | Replicas copied by then |
|---|---|---|
| Balancer acting while ranges multiply | 102 s | about 10,000 |
| It waits; two ranges a node are dealt out first | 66 s | under 200 at half way |
| Splits in random order, not waiting for the directory | 27 s, with the ledger's load | not counted |

Wrong turns: the first version of dealing did nothing on a new cluster, since a node that had just joined
had not yet heard the others and took them for silent. Splitting in key order kept all 128 splits under way
on the same three nodes. And each lookup republished the whole page of routes that it had prefetched, which
came to 151,000 needless directory writes queued in one run; it now heals only the route that was asked for.

## Moves that stalled traffic

Six nodes with 3,000 small ranges, 5,000 requests a second, two nodes added and two removed. Unpaced,
about 100 replicas moved each second and requests waited up to 9.8 s. Compactions took 35% of the CPU, and
9 of 40 samples of the Raft loops were blocked in Pebble's commit pipeline: however small a replica, adding
or removing it is a flush and a file ingest. With 5 moves a second from each node, the longest wait away
from the kill was 0.19 s, and the p99 of reads fell from 619 ms to 28 ms. The price is that a node with
1,500 small replicas takes a minute or two to fill or empty under traffic. Small snapshots are now
[plain batches](storms.md#moving-small-replicas), but each still needs a flush.

## Orders and settings

A dead node must be decommissioned too, so orders cannot live in a node's own gossiped record. They share
one row with the settings. A transaction changes it, gossip carries it, and its holder reads it again every
five seconds in case the writer died before it gossiped. The collector does not trust gossip's copy, nor its
own clock: history that is removed by mistake does not come back, so each round reads the setting, the time
and the backups' holds from the cluster's tables.

`status` on 15,000 ranges took over 20 s while a few were slow, because each page of 2,048 waited out its
slowest. The survey now keeps asking past a slow range.

## What failed

Three runs ended in collapse while the processes got only five to eight cores between them. See [storms](storms.md).
