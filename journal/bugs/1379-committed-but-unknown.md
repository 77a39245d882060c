# 1379. A one-shot that was known to have committed failed with `outcome_unknown`

**Found by** the tester who held clients' records against the promises.

**How it showed.** The answer was lost, and the client was paused for longer than `history`. The sum of its `add` could no longer be learned.

**Cause.** The outcome of a generated ID had no results, so the client read them from history.

**Fix.** The results of a one-shot that writes are stored with its outcome, and the client asks for them by a `Settle`. That must show a secret from the commit, so an ID alone reveals no rows.
Across ranges, the coordinator sends the other parts' rows and the places of the anchor's. An old node stores a short list or none, and the client then reads history. One that writes nothing is made again.

**Tests.** `TestLostResultsOutliveTheHistory`.

**Cost.** If `history` is under an hour ([1814](1814-gets-filled-the-disk.md)), a one-shot that writes, and has gets or adds, stores its small results once more, and they stay for an hour.
