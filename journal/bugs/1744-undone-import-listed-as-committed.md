# 1744. `backup imports` did not say that a recovery undid an import

**Found by** a tester of the fixes to recovery, as a lead.

**How it showed.** After `recover --whole`, `job show` called an import aborted, and `backup imports` listed it as `committed`. Restores are right: the chain has the commit, and then the recovery's revert.

**Cause.** [1328](1328-undone-jobs-read-succeeded.md) overrules the job. The import status table must keep the commit, since the rows' versions go by it, and links copy that table.

**Fix.** The recovery also marks the entry as undone, and links carry that. The list has the commit and then `lost`, as for a commit that went with the disks.

**Cost.** A field in the table and in manifests, which earlier releases pass over.

**Test.** `TestBackupSaysThatARecoveryUndidAnImport`.

The tester of this fix saw `job show` say "Its other rows stay" of an undone import, since the check of recovered ranges overruled the job again. It now leaves such a one aborted (`TestUndoneImportIsNotCalledPartial`).
