# Where a store's CPU goes, and what did not move it

What this says of Pebble held until the store became [our own](own-store.md).

## The problem

After [the first round](raft-cost.md) the profile was flat, and it still is. At peer size, warm, at 300,000 requests/s:
event loops 36% (a third of that is Pebble's skip list, a quarter Raft), serving 28%, flushes and compactions 17%, the log
and the lanes 11%, the scheduler 5%. The same insert took 2 µs in a tight loop and 5 or 6 in a node, whose threads wake on
cold cores. So most of the cost is cache misses, spread over everything that an entry touches.

## What was kept

| Change | Evidence |
|---|---|
| A batch of cached gets reads the clocks once and allocates nothing (`Store.Peek`) | Over a third of all allocations had been for gets |
| One bit for each key of an intent, so that searches pass most without a look | On 120 machines, a range with a backlog of prepares had spent a quarter of its node's time there |
| The index of ranges is flattened once it has been searched as often as it has ranges | 2.4–3.7% of the profile at 1,500 ranges, then about 1% |
| Level 0 is compacted after four flushes, not two, and blocks have 8 KiB | Below |
| Log frames are carved from slabs; index blocks have 32 KiB | Together they had made 37% of the garbage |
| A snapshot or removal spoils only its own span in the cache of newest versions | By reading: each had emptied the whole cache, so a node being rebalanced never had a warm one. The gain was not measured |
| [One beat](beat.md) | 15% at 80,000 requests/s |

## Pebble's settings

One engine took the ledger's writes and a third of its reads: 500,000 shipments, a 48 MiB cache, 900,000 transactions.
Variants ran six to nine at a time on a busy machine, so only those in one column compare. Figures are µs of CPU for a
transaction and its share of the reads.

| | First | Second | Third |
|---|---|---|---|
| As it was: 4 KiB blocks, level 0 at two flushes | 41.4 | 43.4 | |
| Four flushes | 38.5 | | 35.8 |
| **Four flushes, 8 KiB blocks** | | **34.7** | **32.7** |
| That, with six flushes | | 38.9 | |
| That, with 16 KiB blocks | | 36.1 | |
| That, with values in files of their own | | 37.1 | |
| That, with MinLZ for Snappy | | | 32.1 |
| That, with 65% of the cache for newest versions | | | 32.6 |
| As it was, with 75% | 64.6 | | |
| As it was, with 32 MiB memtables | 66.2 | | |

[Earlier](version-layout.md), 16 KiB had lost to 4 under a small cache. 8 had not been tried.

## What was tried and dropped

| Attack | Result |
|---|---|
| Huge pages for the Go heap and Pebble's memory, by `madvise` | 2% in both of two runs side by side; not worth parsing the process's maps |
| Profile-guided compilation | +3%, −4% and +8% in three runs side by side, for two more CPU-minutes in every clean build |
| Three Go processors for a node instead of eight | Collapsed at 300,000 requests/s, though so did the control on that noisy machine; not pursued |

Thought through and not built:

- *The outcome inside the anchor's version* would save one insert in three and its compactions, about a tenth at peer size. But
  collection would have to turn it back into a record, and a resend on a hot key would search thousands of versions. That is a
  lot of new logic under P4. It is the largest single saving that we know of.
- *Skipping the memtable* for keys that a filter says are not in it: 2% on one machine, perhaps 7% on two-core nodes. Every path
  that writes would have to feed the filter, or a read would be stale.
- *Followers that apply late, in clumps*: 3% by estimate.

## A mistake

The first sieve took a part's reads from the intent when it was added. The holder has set them by then. The rules simulation
sets them later, and failed at its first seed with a lost lock; it had not been run before the change was shared. The table now
looks at a part's reads when it first needs them.

## Lease moves

Side by side at 60,000 requests/s, 500 moves a second took three nodes from 3.8 to 5.0 cores: 2.3 ms a move, in one run on a busy
machine. No part of the profile stood out. Each move has half a dozen urgent turns, and leaves its range's keys cold in the new holder's cache.
Letting handoffs wait for the beat was tried once, while the machine was too crowded for the result to mean anything.
