# 1746. A dry run took keys for unchanged since a lost time

**Found by** a test of every use of a time against every kind of loss.

**How it showed.** A backup had found that all disks were put back. An import `--unchanged-since` a lost time was refused, but its dry run succeeded.

**Cause.** The dry run reads the changes like a feed, and did not say that its time came without a cursor.

**Fix.** It says so (S11).

**Cost.** None.

**Test.** `TestEveryUseOfALostTimeIsRefusedAfterEveryKindOfLoss`.
