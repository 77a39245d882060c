# 1603. A cancelled `GetMany` was sent, and could succeed

**Found by** a test: `TestCancelledCallSaysSo` failed once under `-race`.

**How it showed.** The call's context had already ended, and it returned its rows with no error. They were right.

**Cause.** `TryReads` alone did not look at the context before it sent. If the answers came before the caller began to wait, either could win.

**Fix.** It sends nothing then, as the other paths do.

**Test.** `TestCancelledGetManyNeverSucceeds`.

**Cost.** None.
