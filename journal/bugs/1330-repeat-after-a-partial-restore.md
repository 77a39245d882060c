# 1330. After a restore or a promotion from a backup of one prefix, a repeat applied twice

**Found by** the tester of the operator's tools. The runbook had stated it as a limit.

**How it showed.** A payment of 100 under an own ID was backed up with its prefix. In the new cluster its repeat made 200.

**Cause.** Only a backup of all keys held the outcomes, and only a restore of all keys brought them. An outcome must not acknowledge a transaction whose writes may be missing, so the others brought nothing, and the ID counted as new.

**Fix.** Every chain has the span of the outcomes. A link of some keys stores each as a refusal, without results or author, which a standby mirrors like any row.
A restore of some keys into another cluster writes such refusals for the IDs that the cluster does not have, from either kind of chain. A repeat then gives `too_old`. A chain that is widened to all keys introduces the whole outcomes again.

**Cost.** A backup of some keys has a row for each own ID of the whole cluster, and needs the ranges of the outcomes to be served. The restore writes those rows in transactions, from one node, and they stay for a day even if it fails.
An ID that wrote none of the restored keys is refused too. It takes protocol 6, and earlier links of some keys stay without the IDs.

**Not chosen.** Backing up the receipts would name only the IDs that wrote the span. But they are records, which joins, bases, checks and expiries would each have to learn.

**Test.** `TestRepeatAfterSomeKeysCameFromABackupIsRefused`.
