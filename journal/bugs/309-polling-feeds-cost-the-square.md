# 309. Polling feeds cost the square of their rate

**How it showed.** 300 consumers each read an empty span once a second, from their last `resolved` time. Within 40 s three nodes on four cores were full,
and an unrelated client got `overloaded`.

**Cause.** Each read left a receipt in the cluster's own tables, under its time. Each resumed read scanned a minute of all spans' receipts for its own.

**Fix.** [Cursors](../decisions/cursors.md) carry what the receipt held. A feed writes nothing, and reads those tables only if two of its stores do not confirm it.
Putting the span first in the receipts' key would have left a write for each poll.

**Test.** `TestFeedsWriteNothingAndNeedNoTables`.
