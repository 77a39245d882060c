# 4083. A revert of 19,000 rows under indexes failed, where one of 21,000 worked

**Found by** an independent tester.

**How it showed.** With eight indexes, `revert` failed with `invalid`: the transaction's entries were over its limits.

**Cause.** The client chose between a transaction and an import by the rows alone. The node adds the entries.

**Fix.** A revert of 256 rows or more goes on as an import if its commit is refused as `invalid`. That needs no mark on the refusal, so it also works with older nodes.

**Test.** `TestRevertOfRowsWithTooManyEntriesForATransaction`.

**Cost.** Such a revert with a row that fits no index is refused twice, the second time by a job.
