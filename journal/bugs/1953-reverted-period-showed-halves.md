# 1953. After `recover --whole`, reads and restores of the reverted period showed transactions in part

**Found by** a reading of P7 against the runbook, and then a test.

**How it showed.** A survivor had one half of a transaction. `--whole` took the present back to before it. A read, a query of the backup and a restore as of that transaction's time were all answered, and the backup listed the time as covered.

**Cause.** The revert writes new versions and keeps the old ones, for audits. Nothing said that those make no state.

**Fix.** The period is an era of each range, in which gets and scans fail with `not_covered`. The link that spans it names it. Restores and queries refuse it, and `backup windows` leaves it out.
A later recovery does not go back into it. Histories and changes still have its versions.

**Not chosen.** A new chain after each such recovery. That costs a full backup, and the sound times between the last link and the whole time.

**Test.** `TestNoStateIsGivenFromThePeriodThatARecoveryReverted`.

**Cost.** Those times are refused. Manifests have a new field, which earlier programs pass over, and each backup reads one more table. A recovery by an earlier release left no record of its period.
