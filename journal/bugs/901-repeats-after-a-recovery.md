# 901. After a recovery, a repeat under an own ID could still be misjudged

**How it showed.** These are what bugs 770 and 870 left.

1. If the range of own IDs had lost an outcome whose writes survived, the repeat applied twice.
2. A restore, or a second `recover --whole`, to a time inside a recovery brought back the outcomes that it had turned into refusals. A repeat was then acknowledged without its writes.
3. A scheduled backup could end in the middle of a recovery, without those refusals and with half of a revert.

**Cause.** Nothing beside a transaction's writes named its ID. And a refusal counted from when it was written, though the doubt dates from the commit.

**Fix.** Ranges store receipts, a refusal names the time from which it holds, and backups wait for the recovery. Commits of the day before an upgrade, a restore or a promotion are not covered. See [the decision](../decisions/outcomes.md#after-a-recovery).

**Tests.** `TestRepeatOfACommitWhoseOutcomeIsLostIsRefused`, `TestGoingBackIntoARecoveryKeepsItsRefusals`, `TestNoLinkEndsDuringARecovery`.
