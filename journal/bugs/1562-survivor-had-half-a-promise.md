# 1562. After `recover`, an import that had succeeded showed in part, and every backup failed

**Found by** a tester of the operator's tools.

**How it showed.** Clients wrote an import's keys during its commit, and a node died in the commit's second half. After a recovery from that node the job read `succeeded`, with under 2,000 of 30,001 rows. Exports met versions out of order.

**Cause.** A promise is several log entries: the phase, the transactions that were under way, and the pages that move rows above later writes. A range with only the first counted as having promised, so the mender committed rows that lay beneath newer versions.
Closing an import has the same form.

**Fix.** The recovery applies the import's rule again to each range that it changes, without writing. If a row would still move, or an undecided transaction writes a row's key, the range fences the import.
An undecided import then fails, and a committed one is reported as lacking those rows.
A range that is found to have had all its disks put back (F4) makes the same check before it shows a commit. If the job went back with it, that makes the promise again.

**Cost.** The recovery reads the keys that changed during the phase. An import whose range was in the middle of one fails, though some such could have gone on.

**Not chosen.** Recording the end of each phase would add a log entry to the time for which every commit holds requests back, and would not help stores that were written before.
Checking after every restart would not need the loss to be found. But the check errs towards dropping rows, which a mere power cut must never do.

**Tests.** `TestImportWhosePromiseASurvivorHasInPartIsReported`, `TestImportWhosePromiseWasPutBackInPartIsReported`.
