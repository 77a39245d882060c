# 1701. Now and then, ranges that requests wait for do not elect first (open)

**Found by** `TestRangesThatRequestsWaitForElectFirst`, which fails in 10 of 600 runs, as it does at `95db9a32`.

**How it showed.** The writes took 3.1 to 6.6 s, where they usually take under 2.1, and mostly ended with the last elections. No answer was wrong.

**Cause.** In each of three traced runs, one survivor had no replica of the slow range yet, and answered its campaigns with `MISSING`. It was still working through the 600 splits, each of which comes in the log of the one before.
So the ranges before it must elect first. Why it falls that far behind now and then was not traced, and no fix was tried.

**Tests.** That test is about the order of elections, so it now waits until all stores have all ranges; its limit is the same. `TestRangesElectSoonThoughAFollowerIsBehindTheirSplits` has the other scene in every run, and is expected to fail.
