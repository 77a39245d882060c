# 1768. Python turned a function's `StopIteration` into `RuntimeError`

**Found by** a tester of the clients.

**How it showed.** `next(iter(tx.scan(queue)))` on an empty queue, in a blocking `update`.

**Cause.** The function is called inside a coroutine, which may not raise that.

**Fix.** Another exception carries it through.

**Test.** The scene "exhausted iterator" of `TestPythonsHabits`.

**Cost.** None.
