# 227. A begun transaction was failed for overload

**How it showed.** Found by an independent trial, against P10. Beside a flood, 70% of the transactions that read on with `GetMany` failed at once, and a third of the `Update`s that had met a conflict.

**Cause.** The second read of a `GetMany`, and each new run, counted as new work. By reading, so did later pages of a history, and the reads that fetch a committed one-shot's results.

**Fix.** All of those are marked as begun, and `Update` and `View` ask for admission only before their first run. In the trial's case none of 3,846 then failed.

**Cost.** Under overload, contended transactions repeat their runs ahead of new calls.

**Test.** `TestBegunTransactionIsNotShed`.
