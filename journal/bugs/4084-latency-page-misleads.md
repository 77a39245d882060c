# 4084. The console's Latency page can blame the wrong cause or time (open)

**Found by** an independent tester, in a browser.

| How it showed | Cause |
|---|---|
| A steady caller was named as one that "usually makes 0" requests | A node keeps three callers for each step, and the page takes one that was not kept for zero |
| 4 of 13 pauses were listed at the wrong time | A node's steps are rounded to the page's, by up to 5 s. A long stall seems to count in the step after it |
| An outage of two nodes showed as a slow disk | Not traced. The page has only the times that running nodes measured |
| A fenced primary's Overview is headed "Healthy" | Only a standby has a heading of its own |

The tester also saw a p99 longer than its pause, idle jobs among the causes, no sign of a caller that is held back, and different names that look alike.

**Why it is open.** It changes no data, and worse bugs came first.

**Tests.** `TestASteadyCallerIsNoCause` and `TestASlowdownsTimesHoldItsPause` are expected to fail. The rest has none.
