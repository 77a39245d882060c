# Bug 112: a chain brought back outcomes that a restore had ended

**Seen as** a repeat that was acknowledged and not applied, in a cluster restored to a time just after an earlier restore in place.
Found by an independent tester of the backups, who tried the fix of bug 30.

**Cause.** That fix hid the later outcomes only in the holder. Their rows stay until the job deletes them, and a link copies them.

**Fix.** A link's list of imports marks a restore that replaced the outcomes. A restore leaves out those from before the last such commit. That costs nothing.
Links that `6de72b7` wrote have no such mark, and do not say whether a restore was of all keys. That is a known issue: `TestReleasedLinkBringsBackNoOutcomeThatARestoreHadEnded` is expected to fail.

**Test.** `TestChainBringsBackNoOutcomeThatARestoreHadEnded`.
