# 3001. Hardly any transaction was timely in an overload

**How it showed.** After [credit was mended for a fleet](../decisions/credit-on-a-fleet.md), at most 11% of the transactions that `test/overload` served at three times the capacity took under 50 ms.

**Cause.** A late timer ended the tolerance only once senders had been held back for 0.8 s. With 200 senders, credit stayed at four times their use while the queue grew to 0.2 s, so they seldom counted as held back for that long.

**Fix.** A late timer ends it at once if the node's cores are also all busy, which those of the fleet were not. [The figures](../decisions/credit-for-reads.md#timely-transactions) show how far that helps.

**Test.** `TestLateTimerEndsTheToleranceAtOnceOnlyWithNoIdleCores`.
