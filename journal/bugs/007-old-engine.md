# Bug 7: an old engine beside the present log brought a removed replica back

**Seen as** a second majority that served an old value, or a node that exited at every start if the copy was from before a merge. Found by review.

**Cause.** The log forgets a removed replica, and only the engine has its tombstone.

**Fix.** The log notes the last 32 replicas that it dropped, and an engine that lacks one of their tombstones is `damaged`. One would not do, since removals overlap.
A split that was applied late could lower a tombstone, which would have made a sound store look damaged; it no longer does. Under [the new R6](../decisions/vouching.md)
such a replica is also in doubt, and elects nobody.

**Tests.** `TestOldEngineBringsBackNoRemovedReplica`. The simulator puts back the engine alone, or the log alone.
