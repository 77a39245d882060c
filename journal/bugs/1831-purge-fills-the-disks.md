# 1831. A large purge filled disks that already refused writes

**Found by** the tester of the operator's tools.

**How it showed.** A purge of 4.5 million rows took the last byte of three disks. The logs then waited for room, so reads stopped, and neither a cancel nor an abort ended.

**Cause.** A deletion takes up room until it has left the history, but nothing limited what went on past the limit for new data. That held for a transaction's deletes and outcome too.
The abort of a held purge took 165 MiB in ten seconds, since each cleared row first gets an erasure.

**Fix.** Deletions and outcomes have a limit of their own, and gossip tells of its crossing at once, in fields that it already had. Past it, a purge fails with `disk_full` and is undone.
Each node still lets 4 MiB through, so that a disk which another program has filled does not refuse the first delete. Jobs get half of that.
Clearing cannot be refused, since it is what gives the room back. Among live rows it is slowed instead, so that the engine's rewrites keep up.

**Cost.** A purge that does not fit fails, where it could sometimes just finish. Beside such a disk, each node clears about 2.5 MB of keys a second.

**Tests.** `TestBulkDeletionsStopShortOfADisksEnd`, `TestTransactionsStopShortOfADisksEnd`, `TestClearingAmongLiveRowsIsSlowedBesideAnExhaustedDisk`.
