# 1951. `status` named an odd replica that a recovery had dealt with

**Found by** the tester of the fix of [1830](1830-recovery-from-an-odd-replica.md).

**How it showed.** After `--odd-rows drop` or `keep`, `status` still said that the replica differs, and advised a repair.

**Cause.** A finding's row goes only with the next comparison of its keys, and the first came ten minutes after a start.

**Fix.** A node compares its known mismatches as soon as it can read their table.

**Test.** `TestStatusForgetsAnOddReplicaThatARecoveryHasDealtWith`.

**Cost.** One scan of a table that is nearly always empty, at each start.
