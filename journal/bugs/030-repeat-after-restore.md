# Bug 30: just after a restore in place, a repeat was acknowledged and not applied

**Seen as** a repeat under an own ID that got its old "committed", though the restore had just taken its write away. Found by review.

**Cause.** The job deletes the later outcomes only after its commit, a thousand at a time.

**Fix.** A holder ignores an outcome that is older than a restore which has committed over its key. The range knows of that commit before it
shows the restored outcomes, so there is no moment between. A lookup that finds an outcome now walks the range's list of imports.

**Test.** `TestRepeatAppliesAsSoonAsARestoreHasCommitted`.
