# 219. `recover` brought back the rows of an aborted import

**How it showed.** Suspected by a reader of `recover`, and shown with a test. A holder put an import's decision to commit in its log, and died. The other two aborted the import, which was acknowledged and backed up,
and were then lost. The recovery applied the survivor's whole log, and all rows appeared. Putting all disks back to the moment of that death could do the same.

**Cause.** Rule I9 doubted a job's order, but never a decision in the status table.

**Fix.** A decision that is older than the table's last loss, or than an abort that a backup lists, counts only if something has followed from it: a range shows the rows, or the job's record says that it took effect.
Otherwise it becomes an abort. All who would tell a range of the commit check this first, so none can race with the abort. If a range has since forgotten imports of that time, it may have had either outcome.
The ranges that still wait then drop their rows, and the job ends with `outcome_unknown`.

A promise that comes back is harmless, since its range only waits for the table's word. So is an abort, which any range that shows the rows overrules (I8).

**Cost.** A commit that was decided, and that no surviving range had learnt, is lost in a recovery of the cluster's own tables. Each commit asks one more range.

**Test.** `TestLostHistoryDoesNotReviveADecisionThatAnAbortOvertook`.
