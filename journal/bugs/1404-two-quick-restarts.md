# 1404. Two quick, clean restarts beside a dead node stopped all ranges

**Found by** the tester of the core.

**How it showed.** One of three nodes was dead. Another was restarted cleanly, and again a second later. No range was served, and `status` asked for `node abandon`.

**Cause.** A voucher's word ends the doubt of a whole store, but each replica noticed that only when it next took part in an election. The second stop came first, found the replicas in doubt, and named no voucher.

**Fix.** The stop has each replica look, as an election does. No rule for vouching has changed: any message from a leader would have had the same effect.

**Cost.** None.

**Test.** `TestTwoQuickStopsBesideADeadStoreNeedNoOperator`.
