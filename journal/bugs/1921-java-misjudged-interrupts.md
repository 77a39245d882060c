# 1921. Java lost some interrupts at a conflict, and took a worker's for its caller's

**Found by** a tester of the fix of [1764](1764-cancellation-lost-at-a-conflict.md).

**How it showed.** An interrupted `update` ran again and committed, if the interrupt came in a `close` of try-with-resources, or as an `InterruptedIOException`.
One whose function had stopped its own worker did not run again.

**Cause.** The client looked for any `InterruptedException`, and only among the causes.

**Fix.** It looks at suppressed exceptions and that other class too, and counts only those whose stack shows the caller's thread. It then interrupts the thread again, since what comes out may be the conflict itself.

**Test.** The scene "interrupts in a clean-up" of `TestJavasHabits`.

**What failed.** At first it counted a library's timeout of that class, and a worker that was in a transaction of its own. A tester saw it interrupt a caller whom nobody had.

**Cost.** One stack trace for each run that fails.
