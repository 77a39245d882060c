# 1701. Now and then, ranges that requests wait for do not elect first (open)

**Found by** `TestRangesThatRequestsWaitForElectFirst`, which fails in 10 of 600 runs, as it does at `95db9a32`.

**How it showed.** The writes took 3.1 to 6.6 s, where they usually take under 2.1, and mostly ended with the last elections. No answer was wrong.

**Cause.** Not known. A guess is that the crash comes amid a round of heartbeats, so that one survivor's support lapses a tick before the other's. Staged so, the writes took 2.2 to 3.2 s, which explains only a part.

The test is unchanged.
