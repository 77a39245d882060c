# 1379. A one-shot that was known to have committed failed with `outcome_unknown`

**Found by** the tester who held clients' records against the promises.

**How it showed.** The answer was lost, and the client was paused for longer than `history`. The sum of its `add` could no longer be learned.

**Cause.** The outcome of a generated ID had no results, so the client read them from history.

**Fix.** Results of up to 2 MiB are stored with the outcome, and the client asks for them by a `Settle`. That must show a secret from the commit, so an ID alone reveals no rows.
Across ranges, the coordinator sends the other parts' rows and the places of the anchor's. An old node stores a short list or none, and the client then reads history.

**Tests.** `TestLostResultsOutliveTheHistory`.

**Cost.** A one-shot with gets or adds writes its results once more, and they stay for an hour.

**Not done.** Results over 2 MiB still come from history, since they would share an entry with up to 16 MiB of writes. An own ID keeps those too.
