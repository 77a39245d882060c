# K36 and K62. An import waits for an undecided transaction that has none of its keys

**Found by** a reading of [bug 264](264-import-waits-for-any-part.md), which has two fixes that were unsafe. **Open.**

**How it shows.** A part between an import's keys holds it up until the part's anchor answers (K36). One outside its span does so for up to a second if its coordinator is silent, and for 3.5 s if its anchor is (K62).

**Cause.** The part may commit at the timestamp under which the import stores its rows. The range knows the import's span, but not which keys are still to come.

**Tried.** The import went ahead of every part at once. That ends the wait, and fails four tests.
In three, it no longer waited for a part that wrote or had read one of its keys. In `TestImportThatGrowsOverAPartsKeyLeavesItsVersion`, a job failed that the wait lets finish.
So for K62 the choice is between a second's wait and a failed job, and the wait stays.

**Not tried.** For K36, each block could be checked against the parts that were passed, and the job failed if a later block has the key of one that committed at its timestamp. That needs those keys in the range's state, and a cluster version.

**Test.** `TestImportDoesNotWaitForAStrandedPartBetweenItsKeys` is expected to fail. So is `TestImportDoesNotWaitForAPartOutsideItsSpan`, which has the limit of 50 ms that K62 had loosened.
