# 1701. A follower stayed seconds behind many splits, and made a failover late

**Found by** `TestRangesThatRequestsWaitForElectFirst`, which failed in 10 of 600 runs.

**How it showed.** The writes took 3.1 to 6.6 s, where they usually take under 2.1. One survivor had no replica of the slow range yet. No answer was wrong.

**Cause.** Each split comes in the log of the range before. A store keeps 256 messages for ranges that it lacks, and a new range's first election sends it about ten.
Once it was a few dozen splits behind, those of the next range had been pushed out. The new replica then said nothing until its leader repeated itself, ever less often, and those waits added up.

**Fix.** The store also keeps each such range's last claim or request for a vote. The new replica answers that at once, and gets its entries. The test has its first scene again, and passed 600 of 600 runs.

**Cost.** Up to 8,192 small messages in memory.

**Still open.** If a follower was cut off during the splits, and the holder dies before it has caught up, each range must elect before the follower gets the next. For 100 splits among 600 ranges, the writes take 3.7 to 3.9 s.

| Tried | Result |
|---|---|
| A campaign that meets no replica gives its turn back, so that earlier ranges get theirs sooner | 3.9 to 4.4 s |
| The leader probes a follower as soon as its replica appears | It made no difference to the new test |

**Tests.** `TestFollowerBehindManySplitsWaitsForNoRepeats`. `TestRangesElectSoonThoughAFollowerIsBehindTheirSplits` is expected to fail.
