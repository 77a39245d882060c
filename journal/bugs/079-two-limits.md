# 79. Locks counted toward the size limit, and `View` ran more than five times

**How it showed.** A transaction of 12 MiB was refused as 18 MiB after a conflict. A `View` whose runs outlived the history never ended. Found by review.

**Cause.** The client named each locked key again among the reads, so that the commit would release it. `View` had no bound.

**Fix.** The holder finds the owner's locks itself. A holder of the last release lets a lock inside a scanned span run out instead. `View` fails with its fifth conflict.
That bound alone failed `TestSnapshotFromAClockFarAheadIsNotTheCallersFault`, so a run now begins only once the range that refused the last snapshot covers the new one.

**Tests.** `TestLocksDoNotCountTowardsTheLimit`, `TestViewThatAlwaysOutlivesHistoryEnds`.
