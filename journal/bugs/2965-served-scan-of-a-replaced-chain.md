# 2965. `backup serve` could answer a scan from a chain that had been replaced

**Found by** reading. No release had it.

**Cause.** The server kept a scan's rows by their keys and time. It refuses another cluster's chain at its URL, but not another chain of the same cluster. If that had other rows at the same time, scans gave the old ones, and gets the new.
That takes two histories under one cluster's ID, as from copies of all its disks. No scene with a cluster was built.

**Fix.** The rows are also kept by the hash of the plan's newest link, which proves all links before it. Blocks and indexes always were kept by their hashes.

**Test.** `TestCacheGivesNoWindowOfAReplacedChain`.

**Left.** Each page of a scan is planned by itself. A scan that runs across such a replacement has pages of both chains.
