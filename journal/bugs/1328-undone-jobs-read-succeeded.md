# 1328. After `recover --whole`, undone transactions read `committed`, and undone imports `succeeded`

**Found by** the tester of the operator's tools. The runbook had stated it as a limit.

**How it showed.** Twelve transactions and twelve imports had lost their rows to the revert, and all reported success. `apply` even told the operator to check the imports with `job show`.

**Cause.** The revert covers users' keys and own IDs. Jobs are in the cluster's own tables, which must not go back. For transactions, see [1310](1310-acknowledged-after-it-was-undone.md).

**Fix.** The reverter overrules each import and restore that committed after the whole time. Before the revert it gives them `outcome_unknown`, which stays true if the revert is never finished, and afterwards `aborted`.
`GetJob` waits for the recovery like any read, so a command that was waiting for its job cannot hear of the old success in between. Listing and cancelling jobs do not wait, since a restore may have to be cancelled for the recovery to end.

**Cost.** Two small transactions for each such job.

**Test.** `TestNothingThatARecoveryUndidIsAcknowledged`.
