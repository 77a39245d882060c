# 3062. `status` named an odd replica that `recover run` had dealt with

**Found by** the first test of `recover run --odd-rows`.

**How it showed.** As in [1951](1951-status-named-a-dropped-replica.md): for up to ten minutes, `status` said that the replica differs, and advised a repair.

**Cause.** That fix compares known mismatches again at each start, and this recovery has none.

**Fix.** They are also compared at the end of each recovery. Every node with a replica does so, since the one that answers for a range changes while the range is repaired.

**Tests.** `TestRunningRecoveryDropsOddRowsForARestore`, `TestRunningRecoveryServesOddRowsOnTheOperatorsWord`.
