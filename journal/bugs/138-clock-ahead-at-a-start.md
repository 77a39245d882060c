# Bug 138: a clock that was ahead at a start made feeds fail for as long as it was ahead

Found by an independent trial of the core. The fix of bug 38 had brought it in.

**Seen as.** Three nodes were restarted in turn, each with its clock two hours ahead for two seconds. For the next two hours every feed failed with `not_covered`, also after further restarts.

**Cause.** A store ended its outage (F3) at one unchecked reading of its clock, so it said that it had been down while it ran.

**Fix.** The end is the lowest time that the run's start has had by the trusted clock, counting back on the monotonic one. It is corrected before each answer, and stored within a second.

**Cost.** If most clocks are set back, outages shrink by as much. That refuses no position.

**Test.** `TestClockThatIsAheadAtAStartRefusesNoFeed`.
