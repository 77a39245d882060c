# 1970. A test that failed could lose its output, so a planted bug counted as missed

**Found by** CI, which refused a submission for it.

**How it showed.** `TestLargeCommitsAreNotReadUntilThereIsRoom` failed as it should on its planted bug, but printed only a panic. On busy cores that happened in 29 of 1,025 runs, and on idle ones in none of 150.

**Cause.** The test's clean-up ended the calls of its goroutines, which then reported their errors. A report after a test's end panics, and in a bubble that can come before the verdict is printed.

**Fix.** `bubble.Test` lets the goroutines of any failed test come to rest before it ends. The same case then printed its verdict in all of 751 runs. `test/planted -runs N` finds other tests that catch their bug only by luck.

**Not chosen.** Counting any panic as a catch would have made the check of planted bugs looser.

**Test.** `TestFailureIsPrintedThoughAGoroutineFailsAfterIt`.

**Cost.** None. The product did not change.
