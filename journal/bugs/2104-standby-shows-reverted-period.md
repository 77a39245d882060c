# 2104. A standby showed part of a transaction that a recovery had reverted

**Found by** a stress test.

**How it showed.** A standby followed a backup of one prefix. The primary lost other ranges, and `recover --whole` reverted all keys. As of a time within that revert, the standby counted 2,013 rows of a transaction
of 3,000, and after its promotion could be reverted to them. `changes --until` and `backup changes --until` also ended there, with a resolved time.

**Cause.** The link named the period, but only restores and queries read that. A standby of all keys never got so far, since it stops at lost history.

**Fix.** A standby tells its ranges of each period that its chain names, before it completes the stretch ([blanks](../decisions/blanks.md)). An end that a feed's caller has chosen counts as a state.
Diffs already refused the period. Histories and feeds that pass over it still give its versions. A promoted standby's backups start at its promotion.

**Tests.** `TestStandbyShowsNoStateOfAPeriodThatItsPrimaryReverted`, `TestNoFeedEndsInAPeriodThatARecoveryReverted`.
