# 1911. A restore from an older chain made outcomes unknown, though nothing was lost

**Found by** the tester who checked clients' records against the promises.

**How it showed.** After two more full backups and a restart, a prefix was restored from the first chain. An own ID that was never sent then read `unknown`.

**Cause.** [1745](1745-own-restore-denied-its-commits.md) asked for a record of the restored chain, and the cluster keeps those of the last two only.

**Fix.** That of [1910](1910-backup-first-denies-commits.md), which follows the chains back.

**Cost.** If a chain in between is gone, or has none of the keys of the one before, there is no proof, and the outcomes still become unknown.

**Test.** `TestRestoreFromAnOlderChainLeavesOutcomesKnown`.
