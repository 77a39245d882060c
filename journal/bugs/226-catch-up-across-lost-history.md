# 226. The documented catch-up carried a consumer across lost history

**How it showed.** Found by an independent trial. The cluster lost writes that a consumer had seen, and the consumer stayed away for longer than `history`.
`changes` then gave the ordinary error of age, `backup changes` succeeded, and the consumer went on with rows that the cluster lacks.

**Cause.** A feed exported before it checked its position, so age hid the loss, and a range forgets a recovery once that leaves its history.
A chain marked a loss only by the gap after its last link, which lies before a consumer that was ahead of it. A loss that no link held left no mark.

**Fix.** Rule F6.

- A feed that is behind the history first makes its checks (F3, F5). Only the error of age has windows, so a program can tell the two apart.
- Each range names its last recovery as it witnesses a link. The manifest has the period from the link's start to then, or to its end if it starts a chain after a loss.
  `backup changes` refuses a position within that. A chain protects its history (B8), so the range still knows.

**Cost.** Two fields in such manifests, which earlier programs ignore. A sound position from that period is refused too, as a live feed would refuse it.
After a new chain, that includes a consumer which was rebuilt before the chain's first link. A whole millisecond passes.

**Limits.** If all disks went back and no link held a lost write, only the cluster can tell, so a consumer must heed the first error. Receipts expire an hour after the history,
and a position is then judged like a scan's time, which is in the README's known issues.

**Tests.** `TestCatchUpFromAChainDoesNotPassOverARecovery`, `TestAgeOfAPositionDoesNotHideThatItIsLost`.

**A sibling.** Reading showed that an expired receipt passed for a lost one, while a chain kept the position readable or after `history` was raised again. The node that deletes receipts
now records how far that has gone. See `TestPositionThatABackupChainKeepsReadableResumes` and `TestReceiptsLastAsLongAsTheHistory`.
