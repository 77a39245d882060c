# 2101. An old primary took writes that were lost

**How it showed.** The runbook's planned switch, with one writer that nobody had stopped, lost 402 of 563 acknowledged writes. The old primary's `status` even named the promotion.

**Cause.** A drill, a switch and a takeover were one command, so the primary could not be told to stop. See [K10](K10-old-primary-takes-writes.md).

**Fix.** [The fence and the switch](../decisions/fence.md).

**Tests.** `TestSwitchLosesNoWriteAndStopsThemBriefly`, `TestSwitchLeavesOneWriterWhateverFailsAtAnyStep`, `TestLostPrimaryTakesNoWriteOnItsReturnEvenFromOldDisks`, `TestRunbookPlannedSwitch`.
