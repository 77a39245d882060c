# 770. A whole recovery kept the outcome of an attempt that was barred

**How it showed.** Among seven nodes, the holder of the own IDs' range was cut off from its two peers with a decision at the end of its log. They elected another, barred the attempt, and
its part was dropped. Then both were lost. After `recover apply --whole`, `txn status` said `committed`, and the repeat was acknowledged with its counter's new value. The key was absent.

**Cause.** A recovery applies a log's whole tail, and the revert drops only outcomes after the whole time. That time went by users' ranges and unresolved parts alone. It missed what
the other ranges decide about users' keys.

**Fix.** The whole time lies before each outcome under an own ID, and each import's commit, that is in doubt. See [the decision](../decisions/lost-majority.md#going-back-to-a-whole-time).

**Tests.** `TestWholeTimeIsBeforeAnOutcomeThatMayNotHaveCommitted`, `TestWholeTimeIsBeforeAnImportWhoseCommitMayBeLost`.
