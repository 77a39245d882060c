# The change feed: periods of export, and no state in the ranges

## The problem

Waybill could say what a row was at any time, but not what had changed. A feed must give every committed version through lease moves
(500 a second), splits and failovers, show an import's rows at its commit and an aborted one's never, and cost bounded memory behind
a slow consumer.

## Options

| Option | Verdict |
|---|---|
| Each holder pushes applied commands to subscribers | Delay of milliseconds. But every handoff, split, merge and overflow ends a subscription and needs a catch-up read, so the read is needed anyway. An import's commit is no write at all, and a resolved time needs its own closed-timestamp protocol. Not built |
| Read one period after another with the backups' export | Chosen. The export already is a tracked read that waits for prepared parts and promised imports, so its end is a resolved time for free. Moves and failovers are retries. The price is the delay of half a period |

The feed runs in the client. Had it run in a node, the loss of that node would have made the Go client repeat a part of a period.
[Cursors](cursors.md) say where it goes on, and [one program's followers](shared-followers.md) share their requests.

## Idle ranges

One request for each range in each period would be 120,000 a second for one follower of 60,000 ranges. So each store is asked once, and does
the export's in-memory shortcut for all its holders. Listing the idle spans would still be 3 MB a period, since leases are interleaved and
nothing joins up. The answer is therefore a difference from the last one, kept as steps of +1 and -1 at span bounds. Summed over all stores, neighbours'
steps cancel, and what is left is the bounds of the written ranges. Whatever no store names is exported, so a lost answer costs only requests.

What remains is a look at each local replica in the span, about 1.5 µs. Three nodes with 15,000 idle replicas each used 32 to 34% of a core
together without a follower, and 43 to 50% with one (three turns, on a busy machine). Removing that too would take a read mark for the whole store
beside each range's, and 1,500 replicas a node do not call for it.

## Oldest first

Exports and links give a key's versions newest first. A page is turned round in memory. For a key that outgrows a page, the period is cut at the page's
oldest timestamp until each part fits, so such a key is read twice and memory stays flat. Reading from a chain does the same above 16 MiB.

## What went wrong

- The count of ranges that turns the bulk question on came from the client's cache. A node that holds both halves of a split sends no redirect,
  so the cache showed one range for ever. A planted bug that no test caught gave it away.
- The fault suite's first run with the feed failed: it gave deletions that the record lacked. They were real, made by the failover probes. No other check could see them.
- Catching up is bound by printing, not by the export. The JSON encoder parsed each line a second time. Without that, the command's CPU time for
  1.4 M versions fell from 6.9-8.0 s to 4.9-5.7 s, in three alternating runs on a busy machine.
