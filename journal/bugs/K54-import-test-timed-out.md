# K54. A test of a mended import timed out on a fifth of a core (no longer does)

**Found by** [692](692-bad-import-that-no-read-met.md): under `-race`, two runs in three of `TestMendedImportDoesNotCostTheStoreAtTheNextStart` timed out while they imported.

**Tried.** Six copies at a time on one busy core, under `-race`, passed 12 of 12 runs in about 33 s each. Three more passed while being paused three quarters of the time.

**Verdict.** It does not show on this code, and the test is unchanged. Which change ended it was not traced.
