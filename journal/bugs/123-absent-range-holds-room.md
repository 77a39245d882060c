# 123. Transactions that waited for an absent range stopped the large gets of healthy ones

**How it showed.** Beside 60 transactions that got 1 MiB from a healthy range and wrote to one with no majority, a get of 20 kB took 26 s. Found by an independent trial of the fix of bug 50, which caused it.

**Cause.** The coordinator reported a part's want of room ahead of another's failure, so a doomed transaction took room and kept it for its whole deadline.

**Fix.** Any other failure but a condition's comes first. A range that goes away between the two tries can still hold room until those callers' deadlines, once.

**Test.** `TestTransactionThatMeetsAnAbsentRangeAsksForNoRoom`.

**Cost.** None.
