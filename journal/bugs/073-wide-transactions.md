# 73. Wide transactions at once nearly livelocked

**How it showed.** Of 200 transactions over the same 100 ranges, 29 committed in 45 s. Found by review.

**Cause.** An attempt that had yielded sent all its prepares again, at least every 100 ms.

**Fix.** The one rule of [bug 70](070-oldest-goes-first.md), which also has the cost. It now waits its turn in one range. In the test, 29,000 yields became under 5,000.

**Tests.** `TestWideTransactionsAtOnceTakeTurns`.
