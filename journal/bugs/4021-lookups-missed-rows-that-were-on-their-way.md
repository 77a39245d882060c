# 4021. A lookup found no rows during a restore, or a standby's recovery

**Found by** two independent testers.

**How it showed.** Between two scans that got `span_busy`, a lookup succeeded with no row. And while `recover run` ended on a standby, lookups gave 0 of their 100 rows for a second.

**Cause.** A lookup asks a range of rows only for an entry that it has found, and only those ranges knew of the restore. A standby's lookups read entries as plain keys, so their range did not say that it had lost some. The recovery reaches the cluster's tables only later.

**Fix.** A restore tells the entries' ranges which rows it fills, before it reserves those. They refuse lookups until its outcome, but for those of a certificate that may read none of the rows. A standby's lookup names its index's time of creation, and a range that has lost history since refuses it.

**Tests.** `TestLookupIsRefusedWhileARestoreFillsItsRows`, `TestRestoreRefusesOnlyTheLookupsOfThoseWhoMayReadItsRows`, `TestStandbysLookupIsRefusedByARangeThatHasLostEntries`.

**Cost.** A restore of part of an index's rows stops all its other lookups, as it stops a scan of the prefix. That holds from cluster version 8 on, since the ranges store it.
