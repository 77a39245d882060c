# 1302. A promoted standby's backups could lack nearly all its rows

**Found by** the tester of backups.

**How it showed.** A new cluster was backed up while it was empty, made a standby, and promoted. Its next backup was an incremental of the empty chain.
The cluster had 1,002 rows and its restored backup 2. `backup verify` passed.

**Cause.** The first load stores rows under the primary's timestamps, which lay before the empty link's end. The ranges still had their record of that link.

**Fix.** A range that has got rows as a standby disowns every link that ends before its own times begin (B10). The job also starts a new chain if the newest one's full backup is from before then.

Chains that `c0f6c2cb` has already taken across count as damaged from that link on:

- Any reader sees it in a chain of all keys. Its events have a standby that did not fail, and the link knows own IDs' outcomes only from a time within it.
- The cluster sees it in any of its chains. Its restores refuse the link, and its next backup to that URL leaves a note that all readers heed. For a chain before the last two, that takes `backup create --full`.

**Cost.** One more field in a note of damage. Each backup and restore reads the policy once more.

A chain of some keys, or one whose early links have become a base, has no such events. [2109](2109-chains-and-standbys-of-c0f6c2cb.md) closes that.

**Tests.** `TestChainOfAnEmptyClusterDoesNotGoOnAfterItsPromotion`, `TestChainThatAReleaseTookAcrossAPromotionIsDamaged`, `TestClusterCondemnsAChainThatWasTakenAcrossItsPromotion`.
`TestStandbyShowsOnlyThePrimarysStatesUnderFaults` now runs from a backup of the empty cluster to a restore of the promoted one's.
