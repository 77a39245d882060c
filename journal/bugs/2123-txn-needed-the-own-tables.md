# 2123. `waybill txn` with a read timestamp needed the cluster's own tables

**Seen as** a commit on a sound range that timed out while two of the tables' three nodes were down.

**Cause.** The command stood in for holders of protocol 5, which did not check a time's cluster. For that it read the standby's state and the settings before each commit.

**Fix.** No such holder works beside this release, so the stand-in is gone, and the commit goes straight to its range.

**Test.** `TestTxnWithAReadTimestampNeedsOnlyItsRange`.
