# 1433. The console showed stale or wrong states

**Found by** the tester of the console, in Chromium.

**How it showed.** Backups said "on time" 90 s after its storage had gone. "Healthy" stood above two silent nodes, and above a standby whose primary was dead. A purge read as a load. Long keys were cut with no mark, and runs of spaces collapsed. A rate of 0.1 showed as 0.

**Cause.** Only pages that reload had the banner for old age. The headline went by the last check alone. The rest were slips in single templates.

**Fix.** Every page gets the banner after 20 s. A page that has found silent nodes says that health is unknown. A standby's headline says "Standby", above its lag, and its Backups page offers no command that it would refuse. Imports counts deletions, and `status` says what a held import is. Keys are shortened as in Ranges, with their spaces. Joined links and silent replicas are marked, and rates rounded.

**Not chosen.** Judging a standby's lag. That goes by the primary's schedule, which the standby does not know. Imports that are close in time still overlap on a chain's bar; `backup imports` lists them.

**Test.** Those in `internal/node/console/honest_test.go`, and in Chromium `TestPagesShowNoMoreThanIsKnown`.

**Cost.** None.
