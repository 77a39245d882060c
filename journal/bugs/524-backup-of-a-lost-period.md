# 524. A promoted standby's backup answered for the lost period

**How it showed.** The promoted cluster refused a time of the old primary's (520), but its new backup listed that time in its windows, read as of it, and gave the changes since it.
A consumer that had seen a lost write was told of no loss.

**Cause.** A full backup reaches back as far as its ranges have history, and a standby's history begins before the period that it lacks.

**Fix.** A full backup starts no earlier than the cluster's own times. See [the decision](../decisions/standby.md#the-lost-period).

**Test.** `TestPromotedStandbysBackupCoversNoTimeThatItLeftWithThePrimary`.
