# 4264. An undone import was called partial for a moment

**Found by** `TestUndoneImportIsNotCalledPartial`, in the order of goroutines that `9b1689c5` gave it. `901ef8be` has the same code.

**How it showed.** After `recover --whole` had undone an import, `job show` briefly said that its other rows stay.

**Cause.** The check of recovered ranges read the import's status, overruled its job, and only then looked whether the recovery had undone it meanwhile. That was the fix of [1744](1744-undone-import-listed-as-committed.md), which corrected the job but left the moment between.

**Fix.** The status is read in the transaction that overrules the job.

**Test.** That one. With goroutines in any order it failed 1 run of 600 before the fix, and none of 600 after. No test forces the order.
