# 2304. An abort was lost if an upgrade was undone with the disks

**How it showed.** On real processes. A cluster of the last release had a backup and a held import, and its disks were copied. It was upgraded, and the import aborted. With the copies put back, the import committed:
with the old program on all three nodes, and in two of three mixes. Without the upgrade, that release refuses it.

**Cause.** That release learns of such an abort from a marker in the backup, which this one [had stopped writing](../decisions/imports-in-one-run.md).

**Fix.** Until the upgrade is finished, an abort writes the marker before it ends. Nothing here reads it, and storage that is down delays the abort by 3 s and leaves a warning.

**Left.** The old program can still commit the import if there is no backup, if the storage was down, or if the abort came after `upgrade finish`. Only its own code runs then. [4245](4245-abort-after-the-upgrade.md) has since closed the third case.

**Test.** `TestAbortIsLeftForTheLastReleaseUntilTheUpgradeIsFinished`.
