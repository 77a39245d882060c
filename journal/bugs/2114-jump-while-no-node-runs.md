# 2114. Clocks that jumped while no node ran deleted live rows and backups

**Found by** a review, as what [K7](K7-lasting-jump-deleted-live-rows.md) had left open.

**How it showed.** All nodes start with clocks a month ahead. An hour later purge schedules delete live rows, and history, outcomes and backups go. Likewise, disks that are put back bring a schedule or a short `history` that had been withdrawn.

**Cause.** Downtime counted in full, and nothing knew that settings may be old.

**Fix.** See [stops](../decisions/stops.md). The systemd unit also named only `time-sync.target`, which does not wait for a right clock by itself.

**Tests.** `TestJumpWhileNoNodeRunsMakesNothingOldUntilItIsConfirmed`, `TestSettingsThatReturnWithOldDisksDeleteNothingNewForADay`, `TestNodeThatWasLongDownLeavesNoJump`, and the tables in `hlc`.
