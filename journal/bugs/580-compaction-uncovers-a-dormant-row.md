# 580. A compaction uncovered a dormant row

**How it showed.** The tests of the sieve had merged all runs at once, which is why they missed [570](570-compaction-drops-a-row-beneath-an-erased-version.md). A new one merges runs at random among imports, collections, settling, rewinds and copies.
With 570 fixed no read was wrong, but in one of about 2,600 histories the engine ended with a dormant row that the model lacked.

**Cause.** An import may store a row twice at one position, first dormant and then live. Once the live one was garbage, a merge of upper runs dropped it, and the dormant one in a lower run showed again.
No read sees that, and `range check` does not count it. But a collection leaves it, so one replica kept a row that the others did not. Only settled rows had been spared for this reason.

**Fix.** No import's row is dropped while a lower run may hold its key at its position. That replaces the rule for settled rows, which now go too where nothing can lie below.

**Tests.** `TestADroppedRowUncoversNoEarlierFormOfItself` and `TestCompactionsOfAnyRunsChangeNoRead`. The second also finds 570 without its fix, and `TestAnErasedVersionMakesNothingGarbage` has both of that bug's cases.
