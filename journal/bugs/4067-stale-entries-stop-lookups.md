# 4067. After a large purge, a lookup can time out (open)

**Found by** an independent tester.

**How it showed.** 4 million indexed rows with one value were purged, and one was put. Seven lookups of that row in turn each failed after 30 s. A scan took 2.7 s.

**Cause.** `pager.read` ends no page before it has a row. A page has one deadline, and a retry starts it again.

**Why it is open.** A page must be able to end by time, with no row. That must be tried with all four clients, in transactions, and for callers with prefixes.

A lookup behind 20 million entries of other callers failed in the same way. That is fixed: the node now scans such a caller's own rows by turns with the entries.

**Test.** `TestLookupsPageEndsAmongStaleEntries` is expected to fail.
