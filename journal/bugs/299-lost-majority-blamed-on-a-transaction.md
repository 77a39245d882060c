# 299. A lost majority was blamed on an undecided transaction

**How it showed.** With two of three nodes paused, a read failed with "may be waiting for an undecided transaction or import".

**Cause.** A replica without a holder keeps each request for 250 ms, so a call's time nearly always runs out while a copy is there. The error described that last copy, and dropped what the earlier answers had said.

**Fix.** A call remembers whether the last replica to answer knew of a holder. If none did, the error names the range's silent nodes, or points to `status` if a majority answers.
Only a holder that kept the request gets a transaction blamed. A call that got no answer at all names both causes.

**Test.** `TestLostMajorityIsBlamedOnTheAbsentNodes`.
