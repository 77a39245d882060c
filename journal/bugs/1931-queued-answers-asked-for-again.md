# 1931. Go asked again for answers that are queued on a slow link if their lease moves

**Found by** the tester of the clients and interfaces, while trying the fix of [1820](1820-slow-answer-asked-for-again.md).

**How it shows.** 120 gets of 100 KiB over 2 MiB/s, with one lease move, carried 1.16 to 1.40 times their data in 5 of 9 rounds, and 1.00 without the move.

**Cause,** by reading. A request that has waited 2 s is taken back from a node whose lease has left, unless the link is seen to be slow. `noteTrickle` sees that only after two ticks in a row without a whole batch, and a queue of small batches brings one in each tick.

**Fix.** A link is slow once one batch has taken longer to arrive than a read takes to be late, and then for twenty times as long as it took. A node with a hung disk sends its batches whole, so it keeps no requests.
That also keeps hedges off such a link: with them, it had carried each answer three times. A queue of batches that each arrive within 2 ms still goes unseen.

**Test.** `TestQueuedAnswersCrossASlowLinkOnceThoughTheirLeaseMoves`, whose link carried 1.5 times the data.
