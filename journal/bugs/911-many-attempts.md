# 911. Wide transactions made twenty attempts each

**How it showed.** The open part of [bug 80](080-long-calls.md). With 64 callers that each wrote 15 of 20 ranges, a cluster on one core made a seventh of the commits that it made for four.

**Cause.** An attempt that gave way waited in that one range. By its turn, older transactions had come in the others. Each commit also woke waiters in all its ranges, of which one could win.
Each lost attempt cost two log entries for every part that it had prepared.

**Fix.** [Bookings](../decisions/bookings.md).

**Tests.** `TestWideTransactionsOfASlowClusterNeedFewAttempts`, `TestBookedTransactionsOutlastMovesSplitsAndACrash`, `TestWaits`, `store/bookings_test.go`.
