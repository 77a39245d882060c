# 248. A restore during an upgrade kept the first release's later outcomes

**How it showed.** Found by an independent trial. A cluster went from `e96c8f4` to `6de72b7`, and within a day began the next upgrade. After a restore of all keys, repeats of later transactions were acknowledged and not applied.

**Cause.** The note that ends those outcomes ([bug 104](104-restore-and-first-release-ids.md)) needs cluster version 4, and the restore went on without it.

**Fix.** It is refused while a range has such outcomes and the upgrade has not ended.

**Cost.** That restore waits for the upgrade, or goes into a prefix.

**Test.** `TestRestoreDuringAnUpgradeLeavesNoLaterOutcomeOfTheFirstRelease`.
