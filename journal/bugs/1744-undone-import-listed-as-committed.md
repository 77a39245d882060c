# 1744. `backup imports` does not say that a recovery undid an import (open)

**Found by** a tester of the fixes to recovery, as a lead.

**How it shows.** After `recover --whole`, `job show` calls an import aborted, and `backup imports` lists it as `committed`. Restores are right: the chain has the commit, and then the recovery's revert.

**Cause.** [1328](1328-undone-jobs-read-succeeded.md) overrules the job. The import status table must keep the commit, since the rows' versions go by it, and links copy that table.

**Why it stays.** It needs a new field in that table and in the backup format. That was not tried.

**Test.** `TestBackupSaysThatARecoveryUndidAnImport` is expected to fail.
