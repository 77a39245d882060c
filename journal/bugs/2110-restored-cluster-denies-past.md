# 2110. A cluster that a restore had filled called its rows absent before then

**Found by** following the manual as a user would.

**How it showed.** A spare cluster restored a ledger. As of a time at which the ledger had a row, it said `not_found`, and so did its own backup. A revert to that time would have deleted every row.

**Cause.** The empty cluster's times were covered like any others.

**Fix.** A restore of another cluster's rows under their own keys looks whether the cluster has a live row. If not, the time for which it has stood empty becomes a [blank](../decisions/blanks.md), in the ranges and in the next link.

**Limit.** An upgraded cluster's ranges take the blank only at protocol 7; its links always do. A restore that an earlier release ran left none.

**Tests.** `TestClusterThatARestoreFilledHasNoPastBeforeIt`, `TestFilledClusterRefusesOnlyTheTimeThatItStoodEmpty`, `TestOtherRestoresLeaveTheClusterItsOwnPast`.
