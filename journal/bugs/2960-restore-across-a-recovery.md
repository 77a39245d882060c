# 2960. A restore that ran across `recover run` could lack its outcomes

**Found by** reading which of a stop's effects a [recovery while the rest serves](../decisions/recovery-while-running.md) does not have. No release had it.

**Cause.** A stop of all nodes ends every undecided restore (I9). Without the stop a restore goes on, and relies on the count of its rows to notice a loss (I8).
Outcomes under own IDs are not counted. If their range went on from a replica that had seen only the restore's beginning, the restore committed as whole, and a repeated payment applied twice.

**Fix.** A restore's next owner fails it if a range of own IDs was recovered while it ran.

**Test.** `TestRestoreThatHasLostItsOutcomesInARecoveryFails`.
