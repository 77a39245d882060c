# 1615. `status` forgets a chain's lost last link after two full backups (open)

**Found by** the tester of the fixes to standbys, feeds and restores.

**How it showed.** A chain lost the manifest and the head of its last link. From the second full backup on, `status` named no damage, while `backup verify` failed.

**Cause.** Only the next chain records how far that one reached. Since [1357](1357-known-damage-forgotten.md), `status` heeds that record in the newest chain, but not in those between.

**Open.** No fix has been tried.

**Test.** `TestStatusNamesALostLastLinkAfterTwoFullBackups` is expected to fail.
