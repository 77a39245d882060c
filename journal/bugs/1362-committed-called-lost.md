# 1362. `backup imports` called a committed import `lost`

**Found by** the tester of upkeep.

**How it showed.** A full backup of other keys read the status table while an import committed, and the old chain then got a link. The import was listed as `committed` and as `lost`.

**Cause.** A commit is recorded some time after its timestamp. The list took a newer chain that ended after that timestamp, and lacked the commit, for a loss.

**Fix.** An outcome counts as lost only to a chain that read the table after the first link to show that outcome had.

**Cost.** None.

**Tests.** `TestImportIsLostOnlyToAChainThatLookedAfterItsCommitWasRecorded`.
