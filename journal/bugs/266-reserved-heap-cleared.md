# 266. A start could clear the whole reserved heap

**How it showed.** `TestStartInitAndRestart` once found its node unavailable for 30 s. In a loop it took 4 s, but 9 to 24 s in 9 runs of 21. The node was running, and had not yet opened its port.

**Cause.** `start` reserves up to 2 GiB for huge pages with a block that it never touches. But if the block begins on pages that held garbage, the runtime clears all of it.
That is likely in a test's process. We did not see it in a node's own, whose heap is nearly new.

**Fix.** The block comes from a `strings.Builder`, which does not clear its memory.

**Cost.** None.

**Test.** `TestReservingTheHeapTouchesNoneOfIt`.
