# 136. A bad sector outside the tables ended the node at every start

**How it showed.** Found by the simulator, in the first 80 seeds with failing disks. A node whose log had an unreadable sector exited at each start with
`input/output error`, and its ranges stayed on two replicas. A flipped bit in the same place healed by itself.

**Cause.** Only reads of tables, and of log entries while serving, counted an I/O error as damage. At a start, the log's segments and side files, both manifests and the identity did not.

**Fix.** One function decides that for all of them. The node then asks for a new life, which waits while a range needs the old store (U6).

**Cost.** An I/O error that would have passed by itself now costs a rebuild, as it did for a table.

**Test.** `TestStoreWithABadSectorInAnyFileRejoins`; the fault `disk-bad-sector`.
