# 172. Disks that were put back went unnoticed after a few starts

**How it showed.** Found by an independent trial of [F4](038-audits-after-lost-history.md). The disks of some ranges were put back, and a feed resumed across the lost writes
in silence, if those stores had been started five times or more since the copy: in the lost history, or afterwards while the nodes that remembered were off.

**Cause.** A member's record named its last four runs. Two records with no count of starts in common passed for one history.

**Fix.** A record carries the store's whole lineage, which is at least its last 256 runs. Records that are further apart than that count as a disk that was put back.
Of two records from one history a node keeps the runs that go further, whatever their versions, so that a store which starts cannot talk the evidence away.

A sibling, found by reading: a store forgot all but its last 256 outages (F3). It now joins the two around its shortest run.

**Not taken.** A hash of the lineage shows that two histories differ, but not that one continues the other: that takes something for every start. Dates in place of the lineage
would trust the clock of a machine that has just been restored.

**Cost.** About 18 bytes for each start, in the saved table and once for each gossip partner. Later records carry one run in place of four. No field is new.
A node that was off while all three stores of a range each started over 256 times makes that range count as recovered, though it lost nothing. After 256 outages, a feed may be
refused a position from the shortest runs.

**Tests.** `TestLossIsToldHoweverOftenTheStoresHaveStarted`, `TestNoNumberOfStartsHidesAnOutage`, and `putback_test.go` in `internal/cluster/member`.
