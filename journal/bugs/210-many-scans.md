# 210. An `Update` with over 256 scans in one range starved

**How it showed.** Found by an independent trial. With 400 small scans beside one writer, it made 35 runs in a minute and no commit. With 250 it needed three.

**Cause.** A range keeps at most 256 locks of scans, and dropped one of the youngest owner's to make room, even if that was the only owner.

**Fix.** It joins the locks of the owner that has most into one, from its lowest key to its highest. A lock is dropped only if 257 owners have one each.

**Cost.** Such a transaction also holds up younger writers between the keys that it scanned.

**A sibling,** found by reading. An owner's scans of one span share a lock, which a scan with a limit narrowed even after a full one. It now keeps the pages of both.

**Tests.** `TestUpdateWithManyScansIsNotStarved`, `TestShortScanKeepsTheLockOfALongerOne`.
