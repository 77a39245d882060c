# 2128. Work that could not fit was accepted, and a schedule fell behind

**How it showed.** A restore, a standby or a decommission filled the disks before it stopped. A forgotten backup's hold filled one unnamed. Each link of a schedule took twice as long as the last.

**Cause.** Room was checked only block by block. A backup's rate doubled by the hour, whatever its schedule.

**Fix.** [One function judges the fit, and a link's pace follows its interval](../decisions/work-that-cannot-fit.md). `status` names the hold, and a decommission that lacks room.

**Tests.** `TestBackupThatCannotFitIsRefusedAtItsStart`, `TestBackupThatOnlyLooksTooLargeIsRestored`, `TestImportThatCannotFitIsRefusedOnceSorted`,
`TestDecommissionIsRefusedOrExplainedWhereRoomIsLacking`, `TestStatusNamesTheBackupWhoseHoldFillsTheDisks` and `TestScheduleKeepsUpWithWritesOfFourTimesTheBackupRate`.
