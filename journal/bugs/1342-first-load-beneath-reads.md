# 1342. A standby's first load put rows beneath earlier reads

**Found by** the tester of backups.

**How it showed.** A new cluster was read while it was empty, after the primary's last link, and then made a standby. As of the same time the key was later present, a feed skipped it, and a transaction that had seen it absent committed.

**Cause.** Nothing recorded that the range had served those times as part of an empty cluster. Each kind of request also chose for itself which doubts about a time to heed.

**Fix.** The step FOLLOW records until when the range was empty. `State.Refuses` is now the one table of which era is unfit for which use of a time (S11), and `MayLack` and `GaveUp` are gone.
The times that the standby itself has shown stay good. A feed that cuts a period among one key's versions says so, and is not refused there.

**Cost.** Other times between the first load's and `standby start` cannot be named. A read of several ranges may pick such a time, and be refused, during the moment in which the second link is announced.
`standby start` needs protocol 6. A standby that `c0f6c2cb` started has no such record, and its early times pass out of its history.

**Considered.** Showing nothing before the start would leave a standby unreadable, and impossible to promote, until the primary's next link.
A stored list of eras would need a migration of each range, so the eras are derived from the fields that ranges have. They are not checked at admission, since a repeated commit must first be looked up.

**Tests.** `TestStandbyPutsNoRowsBeneathReadsOfTheEmptyCluster`.
