# 3120. A name's rate did not hold on a contended key, and then shut the name out

**How it showed.** In a check of the promises, a name with a rate of 50 committed 824 times a second to a key that others also wrote. Its other calls then failed with `overloaded` for minutes.

**Cause.** The first request for a hot key's lock is urgent, and urgent requests counted as begun work, which is charged but never waits. Nothing bounded the debt.

**Fix.** That request waits for its name's turn like any first one. Begun work is no longer charged once its name is 10 s in debt.

**Test.** `TestCallersRateHoldsOnAContendedKey`, which had 777 commits a second at a rate of 100, and `TestBegunWorkShutsItsNameOutOnlyBriefly`.
