# 16. A node that ran out of descriptors exited

**How it showed.** Found by review. With a limit of 256, a program that never closed its handles used them all, and the log's next segment ended two nodes of three.

**Fix.** A node closes new connections beyond what its limit leaves after the tables' share and an eighth for itself. If descriptors run out all the same, whatever opens a file of the store waits for one.

**Limit.** A node cannot tell a peer from a client before it accepts it, so at the bound a peer that has restarted cannot connect either.

**Tests.** `TestLeakedConnectionsLeaveTheStoreItsDescriptors`, `TestNodeOutOfDescriptorsWaitsForOne`.
