# 4020. A scan of the present at a busy node gave an old state

**Found by** an independent tester. With `waybill-any-time`, which TypeScript's scans send, a scan over HTTP or gRPC gave deleted rows and old values, and ended well.
It took a node with no room for the scan's first message, and a first range whose holder was a few milliseconds late.

**Cause.** After a message had found no room, the gateway read fewer rows at a time, and passed that number as the scan's limit. If it was the first message, the scan had no time yet.
A full page then looked like the whole scan. So a follower could answer it, as of its range's last write, and the gateway read all other ranges as of that time.
Without the header the time was the first holder's alone, which is fresh elsewhere only if the clocks agree.

**Fix.** `ScanOptions.PageRows` is apart from `Limit`. The client takes a follower's answer, or one holder's time, only if the scan ends there, whatever cut the page.
A follower's page also goes to the caller as one message. Its time may be out of the history, so a slow caller's scan had failed with `not_covered` when the rest was read again.

**Tests.** `TestScanThatFirstFindsNoRoomIsFreshInAllItsRanges`, `TestSlowCallerGetsAllOfAFollowersPage`.

**Cost.** None that a prompt caller meets.
