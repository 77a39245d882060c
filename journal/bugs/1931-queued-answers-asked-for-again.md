# 1931. Go asks again for answers that are queued on a slow link if their lease moves

**Open.** No fix has been tried.

**Found by** the tester of the clients and interfaces, while trying the fix of [1820](1820-slow-answer-asked-for-again.md).

**How it shows.** 120 gets of 100 KiB over 2 MiB/s, with one lease move, carried 1.16 to 1.40 times their data in 5 of 9 rounds, and 1.00 without the move.

**Cause,** by reading. A request that has waited 2 s is taken back from a node whose lease has left, unless the link is seen to be slow. `noteTrickle` sees that only after two ticks in a row without a whole batch, and a queue of small batches brings one in each tick.

**A fix** must tell such a queue from a node that answers other requests promptly while its disk hangs. Counting every batch as a sign of a slow link would keep requests at that node.

**Test.** `TestQueuedAnswersCrossASlowLinkOnceThoughTheirLeaseMoves`, which is expected to fail: its link carries 1.5 times the data. `TestQueuedAnswersCrossASlowLinkOnce` leaves the move out, and passes.
