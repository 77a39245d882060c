# 1318. A node that mended bad blocks beside a stopped node panicked

**Found by** the tester of disks.

**How it showed.** One of three nodes was stopped. Another found bad blocks and handed its leases on, and the answers came late. It died of a nil pointer, which cost the cluster its majority.

**Cause.** A damaged holder asks for a copy once its handoff has been answered. By then it could be installing one, and so be out of its Raft group. The message's seal was worked out from that group.

**Fix.** A replica that is out of its group sends nothing, whichever function asks. The late request is also dropped if the copy has come. A reading of the other posted functions found none that uses the group unchecked.

**Cost.** None.

**Test.** `TestReplicaThatIsInstallingACopyAsksForNoOther`.
