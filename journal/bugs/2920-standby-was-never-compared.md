# 2920. A standby's replicas were never compared

**How it showed.** The outside check ran `range check` on a standby. It failed after 20 s with "the time is not covered". The comparison in the background failed in the same way, and said nothing.

**Cause.** A holder sums a page up to its clock's time, and a standby refuses any time after the applied one.

**Fix.** On a standby the page ends at the time that the range shows. No promotion removes a version below that.
A rejoin does, so a follower that has been through one since the holder's answer has the page tried again. It would otherwise have made the holder odd.

**Test.** `TestStandbysReplicasAreCompared`.
