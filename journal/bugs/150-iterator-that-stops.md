# 150. `ImportRows` committed a part of an input that stopped early

**How it showed.** An iterator that panicked left 16,384 of 40,000 rows committed in 33 of 1,200 runs. One that called `runtime.Goexit` always did. One that returned because the call's context had ended did in up to 90 of 200. Found by an independent trial of the clients.

**Cause.** The end of the spool's goroutine was taken for the end of the input, whatever had ended it. And the upload asked a derived context, which is cancelled some time after the caller's.

**Fix.** Every streamed input counts as whole only if it has returned, with the caller's own context still live.

**Test.** `TestIteratorThatNeverReturnsImportsNothing`, `TestIteratorThatEndsWithItsContextImportsNothing`.

**Cost.** None.
