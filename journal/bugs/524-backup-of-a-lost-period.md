# 524. A promoted standby's backup answered for the lost period

**How it showed.** The promoted cluster refused a time of the old primary's (520), but its new backup listed that time in its windows, read as of it, and gave the changes since it.
A consumer that had seen a lost write was told of no loss.

**Cause.** A full backup reaches back as far as its ranges have history, and a standby's history begins before the period that it lacks.

**Fix.** Each range names the moment at which the cluster's own times begin, and a full backup starts no earlier. A chain that follows lost history starts after it in the same way.
Every reader of a chain refuses a time before its start, so neither they nor the format change.

**Not chosen.**

| Option | Why not |
|---|---|
| Note the period as a loss in the link (F6) | Only feeds and standbys ask for that. Reads, restores and windows would still cover the period |
| A hole within a link | It would keep the earlier times, but needs a new field that plans, windows, joins and expiries all heed |

**Costs.** The new backup lacks the times before the promotion, which the primary's backup has. A consumer cannot catch up across a promotion from backups alone, even after a planned switch.

**Test.** `TestPromotedStandbysBackupCoversNoTimeThatItLeftWithThePrimary`.
