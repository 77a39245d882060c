# 901. After a recovery, a repeat under an own ID could still be misjudged

**How it showed.** These are what bugs 770 and 870 left.

1. If the range of own IDs had lost an outcome whose writes survived, the repeat applied twice.
2. A restore, or a second `recover --whole`, to a time inside a recovery brought back the outcomes that it had turned into refusals. A repeat was then acknowledged without its writes.
3. A scheduled backup could end in the middle of a recovery, without those refusals and with half of a revert.

**Cause.** Nothing beside a transaction's writes named its ID. And a refusal counted from when it was written, though the doubt dates from the commit.

**Fix.**

1. A range stores a receipt with such writes, in the same log entry. It has about 40 bytes besides the first key and the ID, and expires with no work of its own. Only a recovery reads it, and refuses each ID that has a receipt and no outcome.
2. A refusal names the time from which it holds. A restore takes those that hold from the rest of its link, and a revert leaves them. `--whole` writes them too, before it reverts. A recovery that may have lost an earlier one's refusals writes them again.
3. Backups wait for the recovery.

**Not chosen.** A standby cuts rows and outcomes at one time. That does nothing for `--keep-partial`, and with `--whole` an idle range of own IDs would cost all writes since the last backup.
Refusing every ID without an outcome would stop such callers for a day. Going by the keys' versions would do that for each hot key.

**Limit.** The last release stored no receipts, so its commits of the day before an upgrade are not covered. Nor does a backup hold them, so the same goes for a day after a restore or a standby's promotion.

**Tests.** `TestRepeatOfACommitWhoseOutcomeIsLostIsRefused`, `TestGoingBackIntoARecoveryKeepsItsRefusals`, `TestNoLinkEndsDuringARecovery`.
