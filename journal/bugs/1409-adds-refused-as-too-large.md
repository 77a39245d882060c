# 1409. A transaction of adds within the limits was refused as too large

**Found by** the tester of transactions.

**How it showed.** 4,090 calls of `tx.Add` on keys of 4 KiB failed, since their results were over 16 MiB. But `tx.Add` returns nothing.

**Cause.** Each add had a result with its key and its sum, and both counted.

**Fix.** An add that commutes has an empty result. Any other counts by its key alone, as it does in the transaction's own limit. Each add still has its row, so nodes and clients of the last release find as many as they expect.

**Cost.** None.

**Tests.** `TestAddsWithinTheLimitOfATransactionAreWithinThatOfItsResults`.
