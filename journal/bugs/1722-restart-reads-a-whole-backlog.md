# 1722. A node that restarts in an import holds its whole backlog in memory

**Found by** heap profiles for [K29](K29-entries-kept-frames-alive.md). **Open.**

**How it showed.** Just after a start, a node capped at 1 GiB held 207 MB of imports' tables. It did not run out of memory, but a larger backlog could make it.

**Cause.** Each replica reads up to 16 MiB of committed entries, and keeps them while the engine takes its tables. A loop bounds what one step reads, but nothing bounds what all replicas hold.

**No fix was tried.** To make a loop wait for room would stop its heartbeats and its stepping down whenever the engine is stuck. A replica that has to wait should drop its entries' data, and read them again in its turn.

**Test.** `TestRestartedStoreHoldsLittleOfAnImportsBacklogInMemory` is expected to fail.
