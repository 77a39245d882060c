# Bug 143: a parked backup held up its schedule

Found by reading the fix of bug 48.

**Seen as** no further backup until `job cancel`. `status` had only a note, until the backup was overdue. A parked compaction or expiry would have stopped those, with no problem at all.

**Cause.** A schedule waits for a job that is running, and a parked one stays in that state.

**Fix.** A schedule takes a parked job for a failed one: `status` is unhealthy, and the next job starts when it is due. The parked one keeps its note.

**Cost.** A fault that crashes every backup now does so at each interval, as one that only fails them already did.

**Test.** `TestScheduleGoesOnPastAParkedBackup`.
