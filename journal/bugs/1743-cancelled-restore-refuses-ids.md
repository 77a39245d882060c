# 1743. A cancelled restore of some keys still refused its backup's own IDs

**Found by** the tester of the fixes to standbys, feeds and restores, as a lead.

**How it shows.** After the cancel, a transaction under an ID that the backup lists fails with `too_old` for a day, though nothing of it is in the cluster. Nothing applies twice.

**Cause.** [1330](1330-repeat-after-a-partial-restore.md) stores its refusals ahead of the rows, as ordinary writes, so that no row shows without them.

**Fix.** A refusal lists the restores that count on it. One that is undone takes itself off the lists, and deletes the refusals that no other needs.
They are now stored in the transaction that finds the ID unused, since deleting one that had overwritten a real outcome would let a repeat apply twice.

**Cost.** Undoing a restore of some keys reads all outcomes under own IDs. `txn status` still says `unknown` of IDs without one, for a day after the backup's time.

**Tests.** `TestCancelledRestoreRefusesNoIDs`, `TestCancelledRestoreLeavesTheRefusalsThatAnotherCountsOn`.
