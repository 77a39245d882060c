# 1306. A commit lacked writes that other threads had made

**Found by** the tester of the Python and Java clients in Python, and the tester of the TypeScript and Go clients in Go.

**How it showed.** A function handed its work to a pool and waited for it. The commit was acknowledged with some rows missing. In Go the program could also die of concurrent map writes.

**Cause.** Nothing guarded the list of writes. A thread or task that was never waited for had the same effect in all four clients: the commit went out between its read and its write.

**Fix.** The calls of a run take turns. A run whose function returns while one of its calls is under way fails as `invalid`, and so does one that returns an unfinished future. A later call is refused.

**What failed.** At first the body of a scan's loop did not count as a call under way, and a tester got Go to commit half of one.

**Tests.** `TestRunCannotCommitInTheMiddleOfAGoroutinesScan`, `TestGoroutinesShareATransaction`, and the scenes `manyThreads` and `strayCall` of `TestRules`.

**Cost.** One uncontended lock for each call. A function that returns after the first of several reads, as with `Promise.race`, must now wait for the others.
