# 298. `waybill_ranges_unavailable` was 0 while ranges served nothing

**How it showed.** One node was dead, and another crashed and came back. `status` counted 43 unavailable ranges, and the metric was 0 on every node, so its alert never fired. No node logged anything.

**Cause.** The metric counted ranges without a majority of live nodes, which is only one reason to be unserved. A range also waits for an absent node after a restart (R6), for a clock, or for a hung disk.

**Fix.** It counts the effect, and no cause: replicas that for 3 s have known of no holder, or have had the lease and could not serve. A node warns when the count leaves 0.

**Cost.** A walk over the replicas every 5 s, and twice a second while one is unserved.

**Test.** `TestMetricCountsRangesThatWaitForAnAbsentNode`.
