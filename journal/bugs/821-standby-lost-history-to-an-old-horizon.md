# 821. A standby lost versions to a horizon that it had given up

**How it showed.** A review suspected it. In a directed test, a read at a time that the standby covered then found no row. It was in no release.

**Cause.** A standby's history begins at its first link. That moves a range's oldest readable time back, if the empty cluster had been collected up to a later one.
A compaction takes that time from the tables, where the old one stays until the next flush. Versions that come as a table need no flush, so a compaction could meet them first, and drop the older ones.

**Fix.** A command that moves the time back counts as applied only after a flush.

**Test.** `TestStandbyKeepsHistoryFromBeforeItsOwnLastCollection`.
