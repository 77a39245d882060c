# 4270. A tenant's lookup found no rows during a restore that filled two indexes

**Found by** an independent tester, in the fix of [4021](4021-lookups-missed-rows-that-were-on-their-way.md).

**How it showed.** Between two scans that got `span_busy`, a certificate with a prefix looked up in a shared index and got no rows.

**Cause.** A range keeps one record for a job, with one span of the rows that it fills. Each index's first step named only that index's rows. Where two indexes' entries shared a range, the first one's span stood for both.

**Fix.** Each step names the restore's whole target, so the record is the same whichever comes first. A lookup names only rows of its own index, so no more lookups are refused than should be.

**Test.** `TestRestoreOfSeveralIndexesRefusesALimitedCallersLookup`.

**Cost.** None.
