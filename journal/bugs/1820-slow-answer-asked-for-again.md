# 1820. Go asked for a slow answer again if its lease moved meanwhile

**Found by** the cell "An answer is slow to arrive" of `TestRules`, which failed once.

**How it showed.** A read of 12 MiB sent 20 MiB over a link of 2 MiB/s. Its answer was right.

**Cause.** As in [1769](1769-slow-commit-sent-again-after-a-lease-move.md), the client took its requests back from a node whose lease had left, though their answers were on the way. Moving the lease gives the same failure in every run.

**Fix.** No request is overdue for 2 s after a batch of answers has been seen to take over two ticks to arrive.

**Test.** The scene `leaseMovesDuringASlowAnswer` of `TestGosHabits`.

**Cost.** Over a slow link, a node whose disk hangs keeps a request until its other answers have arrived.
