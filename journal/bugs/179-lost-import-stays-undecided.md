# 179. An import that the cluster lost whole stayed `undecided` in the audit

**How it showed.** After `recover`, `job show` knew no such job, and `backup imports` said for good that it might yet commit. No row was wrong. Found by an independent trial.

**Cause.** An import that a later chain does not list was revised only if it had committed.

**Fix.** An undecided one is `lost` too, once a chain that ends later does not list it.

**Test.** `TestImportThatTheClusterLostWholeIsNotUndecidedForEver`.

**Cost.** None.
