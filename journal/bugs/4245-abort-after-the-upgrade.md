# 4245. An abort after `upgrade finish` was lost with the disks

**Found by** an independent tester. [2304](2304-abort-lost-on-the-way-back.md) had left it.

**How it showed.** An import was held under `7f87533c`, and the disks were copied. The cluster was upgraded, the upgrade finished, and the import aborted. On the copies, `7f87533c` committed it.

**Cause.** That release learns of an abort from a marker in the backup. Markers ended with the upgrade, but the copies still open with that release.

**Fix.** An abort writes the marker if its import began before the upgrade was finished. That time is not recorded, so the last write of the policy's row stands in for it, which is never earlier.

**Cost.** Each abort reads two rows. An import that was open across a change of settings also gets a marker, which nothing reads.

**Left.** With no backup, or with its storage down at the abort, no fix can exist: the disks are bit for bit those from before the upgrade, nothing else remains, and only the old program runs. That is now among the assumptions.

**Tests.** `TestAbortAfterAnUpgradeIsLeftOnlyForImportsFromBeforeIt`. `TestReleasedProgramOnOldDisksCommitsNoAbortedImport` is expected to fail.
