# 1610. An import took the old primary's time for the promoted cluster's own

**Found by** the tester of the fixes to standbys, feeds and restores.

**How it showed.** An input was made from the old primary after the promotion. With `--unchanged-since` that time, it overwrote an earlier write of the promoted cluster.

**Cause.** A timestamp does not name its cluster. [1360](1360-promoted-trusts-foreign-reads.md) asked for the cluster's ID only with a transaction.

**Fix.** An import can name the cluster that gave its time, and any other refuses it. A promoted standby requires that for a time since its promotion (S11).
The node that takes the call checks it, so the command's own check is gone.

**Not chosen.** The header `waybill-cluster`, as for transactions. A `DB` sends its own ID with every call, so that says nothing of a time from another `DB`.

**Cost.** On a promoted standby, a program must set `ReadIn`, and one that was built with `c0f6c2cb` cannot use `UnchangedSince`. A node of that release passes the field over.

**Tests.** `TestPromotedStandbyTakesNoUnchangedSinceOfAnUnnamedCluster`, `TestImportTakesNoLaterTimeOfTheOldPrimary`.
