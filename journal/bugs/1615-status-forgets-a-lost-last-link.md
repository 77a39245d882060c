# 1615. `status` forgot a chain's lost last link after two full backups

**Found by** the tester of the fixes to standbys, feeds and restores.

**How it showed.** A chain lost the manifest and the head of its last link. From the second full backup on, `status` named no damage, while `backup verify` failed.

**Cause.** Only the next chain records how far that one reached. Since [1357](1357-known-damage-forgotten.md), `status` heeded that record in the newest chain, but not in those between.

**Fix.** `status` had its own rules for damage, and they are gone. It loads the catalog as any reader does, through a cache of the files that listings show unchanged.
It and the console ask `Catalog.Cover` whether the damage has cost any time.

**Cost.** A node that answers `status` keeps the URL's manifests and heads in memory, where it kept a hash of each manifest, and decodes them for each call. Its first look reads the heads too.

**Tests.** `TestStatusNamesALostLastLinkAfterTwoFullBackups`. `TestEveryQueryOfADamagedBackupAnswersWhollyOrFails` holds `status` against the readers for each kind of damage.
