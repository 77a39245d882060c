# 304. A capped node ran out of memory as it caught up

**How it showed.** Under `ulimit -d` of 1 GiB, a node missed 30 transactions of 15 MB in 30 ranges. It then died at most of its starts, with no client running.

**Cause.** Each range read up to 16 MiB of committed entries, and one step of the loop staged those of all ranges in one batch. A leader likewise read
entries for 32 lagging followers before it sent any.

**Fix.** A step stops polling replicas at 8 MiB of entries to apply, and stops handling messages at 8 MiB read from the log. The rest follow once those are written or sent.
Fetched entries are charged to the budget twice, since the log copies them.

**Test.** `TestABacklogInManyRangesIsStagedInPieces`.
