# 102. With deadlines, more callers cut a hot key's throughput to almost nothing

**How it showed.** 100 callers with a deadline of 3 s made 46 commits a second, and 400 made next to none. Found by an independent trial of the core.

**Cause.** Once the queue was longer than the deadline, each turn went to the caller with the least time left, which ran out before its commit.

**Fix.** The client's queue and the holder's both pass over a waiter that has used most of its time, if the rest is under two recent turns and 50 ms.
It still gets the lock if nobody else can use it. A caller that will cancel cannot be told from a patient one, so this needs a deadline.

**Test.** `TestMoreCallersWithDeadlinesKeepAKeysThroughput`.

**A sibling.** A coordinator went on waiting for a commit's turn for seconds after its caller had left, and so took the turns of those who had not. It now
stops at the caller's deadline, or at the word that a cancelled one sends. `TestCommitsOfCallersThatLeftTakeNoTurns`.
