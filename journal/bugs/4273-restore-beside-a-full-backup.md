# 4273. A restore beside a full backup made outcomes unknown, though nothing was lost

**Found by** an independent tester, who checked clients' records against the promises.

**How it showed.** A cluster restored its own backup under a side prefix, to a time before its last restart, and a full backup ended meanwhile. An own ID that was never sent then read `unknown`.

**Cause.** The proof of [1911](1911-older-chain-forgets-outcomes.md) follows the chains up to the one that the cluster has recorded. It read that record after the restore had listed the storage, and took a chain that the listing lacked for a gap.

**Fix.** If the record is ahead of the listing, the storage is listed again. The record is written after its link, so that listing has the chain. Reading the record first was rejected: it could then lack a link that the restore had planned from.

**Test.** `TestRestoreBesideAFullBackupLeavesOutcomesKnown`.

**Cost.** One more listing in that case. After `backup release` the cluster has no record, and so still no proof.
