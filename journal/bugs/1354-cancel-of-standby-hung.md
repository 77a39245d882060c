# Bug 1354: `job cancel` of a standby hung for ever

**Seen as** a command that never returned. Found by the tester of backups.

**Cause.** A cancel waited for the job's end, and a standby has none.

**Fix.** A job shows that it has taken effect, and a cancel is refused as soon as it does. A cancel whose undoing has stood still for 45 s ends with `outcome_unknown` and the reason.

**Cost.** A script that aborts during a long outage must ask again. A node of `c0f6c2cb` does not give the early answer.

**Test.** `TestCancelOfAStandbyIsRefused`.
