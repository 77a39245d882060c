# 1610. An import took the old primary's time for the promoted cluster's own (open for Go and gRPC)

**Found by** the tester of the fixes to standbys, feeds and restores.

**How it showed.** An input was made from the old primary after the promotion. With `--unchanged-since` that time, it overwrote an earlier write of the promoted cluster.

**Cause.** A timestamp does not name its cluster. [1360](1360-promoted-trusts-foreign-reads.md) asked for the cluster's ID only with a transaction.

**Fix.** `import run` makes the same check as `txn`, and needs `--cluster` on a promoted standby.

**Open.** `ImportOptions.UnchangedSince` and the gRPC call are not checked. A time that a program carries over from another `DB` looks like any other, so the caller would have to name its cluster. No fix has been tried.

**Cost.** One more request for the command, and one more flag after a promotion.

**Tests.** `TestPromotedStandbyTakesNoUnchangedSinceOfAnUnnamedCluster`. `TestImportTakesNoLaterTimeOfTheOldPrimary` is expected to fail.
