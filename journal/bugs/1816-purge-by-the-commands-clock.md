# 1816. A command on a machine whose clock was ahead purged rows that were not due

**Found by** the tester of the operator's tools, as a lead, and then staged.

**How it showed.** With that clock three hours ahead, `purge --before -3h` deleted a row that had just been written.

**Cause.** A duration counted back from one reading of the command's own clock.

**Fix.** In `purge`, `revert`, `restore` and `backup expire` it counts back from the cluster's time. The tester of the fix found `import run --unchanged-since` missing.

**Test.** `TestCommandWhoseClockIsAheadPurgesNoNewRows`.

**Cost.** One more request.
