# An old purge schedule deleted rows at the switch back

**Found by** an independent tester.

**How it showed.** A had a purge schedule, and became B's standby. B kept those rows for a year. Within 5 s of the switch back, A had deleted all 100. Nothing had said that B lacked A's schedule, either.

**Cause.** A schedule only paused while its cluster was a standby.

**Fix.** One that was set before the cluster last became a standby is suspended, as after a recovery, and `status` names it. A promotion says that the primary's schedules have not come along. Links do not carry them, so it cannot list them.

**Test.** `TestPurgeScheduleFromBeforeARejoinDeletesNothing`.

**Cost.** `status` reports a problem from the next promotion until each schedule is set or removed.
