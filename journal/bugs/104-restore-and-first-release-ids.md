# Bug 104: a restore of all keys kept the first release's later outcomes

**Seen as** a repeat under an own ID that was acknowledged and not applied, after an upgrade from `e96c8f4` and a restore in place to before it.
Found by an independent trial of the tools.

**Cause.** That release kept outcomes as records, which last a day after the upgrade. A restore replaces only rows.

**Fix.** The range notes the time that a restore goes back to, and ignores a record from after it. Ignoring all of them would apply an earlier transaction twice. The note is a new
field of a range's state, written from cluster version 4 on.

**Test.** `TestRestoreEndsOnlyTheLaterOutcomesOfTheFirstRelease`.
