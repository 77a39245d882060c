# 200. `backup imports` called a live import lost

**How it showed.** A slow incremental was passed by a full backup, and an import began before the incremental ended. The audit listed that import as `lost` until the next link. Found by an independent trial of the fix of bug 179, which had caused it.

**Cause.** The fix took the chain with the later end for the later witness. But a link reads the imports after its exports.

**Fix.** Chains are compared by when they read the imports.

**Test.** `TestImportThatOnlyASlowLinkOfTheOlderChainListsIsNotLost`.

**Cost.** None.
