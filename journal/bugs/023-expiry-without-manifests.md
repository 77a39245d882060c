# Bug 23: an expiry that saw no manifests deleted the base

Found by review.

**Seen as** a chain that restored nothing, after an expiry had run while its manifests were away or a proxy gave empty listings.

**Cause.** The objects of a finished expiry or compaction counted as abandoned if the catalog showed no damage, and an empty one shows none.
The job's own tidying at its end reasoned alike, and deleted a base whose manifest it did not see just after publishing it.

**Fix.** An expiry holds the catalog against the cluster's record. It infers nothing about a job that succeeded. A compaction or expiry records the names that it has published, and
its other objects go only while the catalog shows what became of each.

**Cost.** What a successful job could not delete itself now stays until its chain expires. If that job was an expiry whose base lost a race, it stays for good.

**Tests.** `TestExpiryKeepsTheObjectsOfABaseWhoseFilesAreAway`, `TestExpiryDeletesNothingAfterEmptyListings`, `TestObjectsOfAManifestThatIsAwayJustAfterItsPublicationStay`.
