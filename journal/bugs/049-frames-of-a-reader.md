# 49. The role `read` could end a node

**How it showed.** By one frame of 16 MiB of empty requests, or by 4,000 exports whose answers were not read. Found by review.

**Cause.** A frame was charged by its size and its transactions' rows, but an empty request is 200 times larger once decoded. Exports did not count as reads, so congestion did not stop them.

**Fix.** A router ends a frame at 256 KiB, so a client's frame with over 512 KiB outside its transactions, or more rows than one can have, ends the stream undecoded. Below that
those bytes are charged as rows. That covers every list in a request, where the trial fix counted only requests. A frame that is marked as an error had the same fault, and is bounded too.
Exports are reads.

**Test.** `TestFramesOfEmptyItemsStayWithinTheCap`, `TestUnreadPagesOfChangesStayWithinTheCap`.

**Cost.** A client's frame of over 16 KiB is admitted twice.
