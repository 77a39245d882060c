# 83. A part of an input committed

**How it showed.** Ctrl-C on `export | waybill import run -` committed the rows so far in 16 of 360 tries. A file that was truncated while it was read committed in part, with exit 0. Found by review.

**Cause.** Any end of the input was believed. The producer dies a moment before the signal has ended the reader's context, and a file was never looked at again.

**Fix.** Package `input` reads all local input. It reports an end only if a file has kept its size and time of change, or if no signal follows the end
of a pipe within 250 ms. `put --value-file` had the same faults, and uses it too. A producer that dies alone cannot be told from one that has finished: the manual
shows `--hold` for that.

**Test.** `TestLocalFileThatIsRewrittenWhileItIsReadIsNotImportedInPart`, `TestPipeThatEndsJustBeforeAnInterruptHasNoEnd`.

**Cost.** 250 ms for each command that reads a pipe. A file that is appended to while it is read is refused.
