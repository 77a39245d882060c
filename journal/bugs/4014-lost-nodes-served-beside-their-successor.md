# 4014. Lost nodes served on beside the cluster that had replaced them

**Found by** an independent tester.

**How it showed.** Two of three nodes were called off with `--lost-are-off`. They came back while the survivor was down, and abandoned it. After its return they still gave old rows and took writes, though `status` had said that those would be set aside. The manual also had their stores emptied, which may hold the only copy of some writes.

**Cause.** Such a recovery makes a new cluster, and two clusters refuse each other. So the fix of [1324](1324-abandon-after-recover-left-no-store.md) was never reached.

**Fix.** A running node names its cluster's earlier IDs when it is asked who it is. Every 2 s, a node asks at the addresses of its silent members. If that very member answers for a successor, the node marks its store and exits. The store is kept, never starts again, and can still be recovered from. The note and the manual say so.

**Not built.** The survivors could also call the lost nodes, which would cover a survivor that has moved. But a copy of a store that is recovered elsewhere, to be read, is a successor too. It would end production as soon as it could reach it.

**Test.** `TestSurvivorsOfHalfOrFewerBecomeAnotherCluster`, which had required that the lost nodes serve on.

**Cost.** Each node tries up to six silent members' addresses every 2 s.
