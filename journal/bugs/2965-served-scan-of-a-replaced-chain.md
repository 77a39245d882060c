# 2965. `backup serve` could answer a scan from a chain that had been replaced

**Found by** reading. No release had it.

**Cause.** The server kept a scan's rows by their keys and time. It refuses another cluster's chain at its URL, but not another chain of the same cluster. If that had other rows at the same time, scans gave the old ones, and gets the new.
That takes two histories under one cluster's ID, as from copies of all its disks.

**Fix.** The rows are also kept by the hash of the plan's newest link, which proves all links before it. Blocks and indexes always were kept by their hashes.

**Test.** `TestCacheGivesNoWindowOfAReplacedChain`.

**The rest.** Each page of a scan is planned by itself, so a scan across such a replacement had pages of both chains. A cluster whose disks and storage were put back showed that.
The server now remembers every link that it has met, and refuses a listing in which a new link has the times of one that is gone. An expiry or a join keeps the links' hashes, so neither counts.
It also had one run for good, and checked no stamp, so the same could happen across its restart. Each start now draws a run. With `--as-of` that is the hash of the link which is read, so servers of one link can stand in for each other.

**Its tests.** `TestServedBackupGivesNoTimeFromTwoHistories`, `TestSnapshotEndsWithTheServerOfItsBackupIfThatComesBackOnAnotherHistory`.

**Going back.** An independent tester removed the last link's manifest and head marker under a running server. Nothing had been replaced, so the server took the shorter chain, and gave older rows as the present.
It now keeps the tip of each chain that it has seen, and holds every later listing against those, as a cluster does. The present is then `damaged` until the link is back, and earlier times are still served.
The test is `TestServedBackupDoesNotGoBackWhenItsLastLinkIsLost`.
