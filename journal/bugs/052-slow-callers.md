# 52. A few slow callers stopped a node's scans and larger writes

**How it showed.** Two uploads at 10 KB/s held up a scan for 29 s, one frame's header a put for 20 s, and 64 unread feeds a scan for good. Found by review.

**Cause.** Room is granted before a request is sent, and nothing took it back from a caller that did not fill it.

**Fix.** Once others wait, a transfer that would not end within 10 s at its present pace gives way. Feeds give way as scans do.
An answer's clock starts once it is encoded: a trial saw prompt callers cut off for the node's own time.
Charging bodies piece by piece was rejected, since half-read requests could then hold the whole budget and wait for each other.

**Test.** `slow_test.go` in `test/guards`, and `TestUnreadFeedsHoldUpNoScan`.

**Cost.** Each slow caller in the queue can still cost others 2 to 4 s. While memory is short, a large request over a slow link fails with `overloaded`.
