# 1360. A promoted standby committed on reads that only the primary had (K18)

**Found by** the tester of upkeep.

**How it showed.** An HTTP caller read a key in the primary, and committed on that in the promoted standby. That passed if the key lay outside the backup, or if the old primary had answered after the promotion.

**Cause.** A range doubted only the times between the applied one and the promotion.

**Fix.** The promotion tells the ranges which keys the backup had, and since when. An earlier read of any other is no ground for a write (S11).
A later timestamp of the old primary looks like one of the cluster's own, so a cluster that has been a standby takes a `read_timestamp` only together with its own ID.

**Cost.** A plain HTTP or gRPC program with interactive transactions must send `waybill-cluster` to a promoted cluster, and `waybill txn` needs `--cluster` there.
That command also needs it anywhere under a certificate that may not read all keys, since it cannot ask whether there was a promotion.

**Tests.** `TestPromotedStandbyTrustsNoEarlierReadOfKeysThatItsBackupLacked`, `TestPromotedStandbyTakesAReadTimestampOnlyWithItsClustersID`.
