# 1722. A node that restarted in an import held its whole backlog in memory

**Found by** heap profiles for [K29](K29-entries-kept-frames-alive.md).

**How it showed.** Just after a start, a node capped at 1 GiB held 207 MB of imports' tables. It did not run out of memory, but a larger backlog could have made it.

**Cause.** Each replica read up to 16 MiB of committed entries, and kept them while the engine took its tables. A loop bounds what one step reads, but nothing bounded what all replicas held.
A running follower whose engine lagged did the same.

**Fix.** Entries that must wait do so in the log. A replica counts them, keeps 32 KiB, and reads the rest in their turn. Raft is no longer given a table unless it is to send it.
A larger entry needs one of its store's *seats*: 16, or more while they hold under 16 MiB. Ranges that requests wait for get theirs first. A holder needs none, since its calls were admitted.
No loop waits for a seat, so heartbeats, elections and small writes go on while the engine is stuck.

**Cost.** A follower applies at most 16 large tables at once, and a large ordinary write may queue behind them there. Entries behind a slow one are read twice. Imports were not timed.

**Not covered.** By reading, a cut of the log still reads all of a range's unapplied entries that it carries. That takes a backlog older than the 512 MiB that the log keeps.

**Test.** `TestRestartedStoreHoldsLittleOfAnImportsBacklogInMemory`.
