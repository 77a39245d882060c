# 1740. A transaction's scan that began during a restore committed without the target's rows

**Found by** a tester of the earlier fixes.

**How it showed.** A scan in `Begin`, or in an `Update` that wrote nothing, reached a restore's target after its commit. It gave none of the 100 rows, and the transaction succeeded.

**Cause.** [1363](1363-scan-passes-restore.md) checked only the scans of a `View`, and counted on a conflict for the others. A transaction with no writes has none.

**Fix.** Every transaction's scan has that check (I10). A get of one key still answers as of its transaction's snapshot.

**Cost.** Such an `Update` that does write now fails with `span_busy`, as it would have a moment earlier, where it ran again.

**Test.** `TestTransactionThatBeganDuringARestoreDoesNotPassOverItsRows`.
