# 278. Small requests for locks were decoded before there was room

**How it showed.** Found by an independent trial. 3,000 callers with the `write` role each sent 5,400 empty reads in 16 KiB to `/v1/lock`. A node capped at 1 GiB died within 21 s, in 3 runs of 3.

**Cause.** The fix of bug 163 was in the handler of `/v1/txn` alone. By reading, a larger body also kept its last piece decoded while it waited, for room or for its sender.

**Fix.** Both paths read through one function, and a piece of many rows is encoded again at once. The same scene then left the node alive at 621 MB.

**Cost.** A request of over 32 rows in JSON is encoded and decoded once more.

**Test.** `TestSmallBodyOfManyRowsIsNotDecodedUntilThereIsRoom`. The last piece has no test of its memory.
