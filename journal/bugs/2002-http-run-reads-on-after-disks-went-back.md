# 2002. A run over HTTP reads on after all disks were put back (open)

**Found by** a tester of the clients, who tried to break the fix of K16.

**How it showed.** Two keys are only ever written together. A TypeScript run read one, all disks went back, and it read the other's older value with no error. Its commit conflicted, and its second run was right. Go's second read is refused.

**Cause.** A run's later reads are plain gets as of a time. The holder cannot tell them from a user's reads of the past, which must outlast a restart of all nodes.

**Fix.** None was tried, for lack of time. The gets and scans of the HTTP interface need a field that says that they belong to a transaction.

**Test.** `TestReadsAsOfOneTimeAgreeAcrossDisksThatArePutBack` is expected to fail. It sends such gets from Go.
