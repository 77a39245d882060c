# 1200. An odd replica served after a second failover

**How it showed.** In a review of [1190](1190-odd-replica-keeps-its-lease.md). A test lost the holder twice in a minute, each time with the longest log at the odd replica. The second time it read a wrong value, though a sound replica could have served.

**Cause.** An odd replica takes its second election within a minute to mean that no other can serve. It did so even if another had served in between.

**Fix.** Any command of another holder starts the count anew. A lease record does not, since its writer may be odd too, and two such would decline in turn for ever.

**Test.** `TestOddReplicaThatMustWinAnElectionDoesNotServe`.
