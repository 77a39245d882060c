# 1310. A write was acknowledged after `recover --whole` had undone it

**Found by** the tester of the operator's tools.

**How it showed.** Two of three nodes died, and a `put` with a long timeout waited at the third. That node was recovered with `--whole`. The put then exited 0, and a read gave the old value.

**Cause.** The recovery applies the unconfirmed end of the log, outcomes included. The revert puts back rows, and outcomes under own IDs are rows. Those under generated IDs are records, which it left. The client's resend found one.

**Fix.** Before any node serves, every range records the period whose commits were given up, as a `Forfeit` in its replicated state. The one place that reads an outcome holds it against those periods.
After `--whole` such a commit is `aborted`, so the client runs it again or fails. `--keep-partial` had the same mistake for a transaction that had kept only some writes. There the answer is `too_old`, as under own IDs.
Jobs are in [1328](1328-undone-jobs-read-succeeded.md).

**Cost.** One log entry in each range, so the nodes serve only once all ranges do. The state's new field needs protocol 6, which a recovery turns on.
After `--keep-partial`, a commit within one range is also called unknown, since its outcome does not say how many ranges it wrote.

**Not chosen.** Keeping the periods in gossip would have needed no log entry, but gossip is a hint, which a node can lose.

**Tests.** `TestNothingThatARecoveryUndidIsAcknowledged`, `TestCommitThatMayShowInPartIsNotAcknowledged`.
