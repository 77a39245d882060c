# 1565. A cluster that had been a standby was refused `recover --keep-partial`

**Found by** a tester of the recovery's fixes.

**How it showed.** No replica had missed the promotion, yet `apply` asked for `--allow-repeats`, or else `--whole`, which gives up more.

**Cause.** A range with no record of the promotion counted as having missed it. The cluster's own tables never have one.

**Fix.** Only the ranges that a standby mirrors can miss its promotion.

**Test.** `TestClustersOwnTablesMissNoPromotion`.
