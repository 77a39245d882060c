# 14. A node that could not flush kept its leases

**How it showed.** Found by review. Syncs of tables failed while the log still wrote. After three buffers the event loops waited for good, and nobody
took over, since support needs only the log.

**Fix.** A flush that has failed, or has not moved for 5 s, is a fault in `status`, and the node hands its leases on. If its loops are waiting already they can hand nothing on, so
it then holds back the write on which support depends (L2), and the leases lapse. The node stays up, and takes leases again once a flush succeeds. It can be stopped meanwhile.

**Cost.** A flush that hangs holds up the node's ranges for up to 5 s more than a failover does. A shorter time would take leases from disks that are only busy.

**Tests.** `TestNodeThatCannotFlushHoldsUpNoRangeAndRecovers`, `TestNodeThatCannotFlushCanBeStopped`.
