# 4032. A bundle, and messages about conflicts, had rows' values

**Found by** an independent tester.

**How it showed.** With an index on `mail`, each node's `replicas.txt` had a whole address for each split of the index. A transaction whose lookup no longer held was told the entry that had come.

**Cause.** Entries are keys, and keys may be shown. But an entry has some of its row's value.

**Fix.** Whatever shows a key to users takes it from `keys.Bare`, which now cuts an entry down to its index. That also covers the log of slow requests, and the reports of ranges and recoveries. The places that print tagged keys do the same, among them the bundle and the log of replicas that differ. A conflict names the index's prefix. No hash stands for the rest, since short values could be guessed from it.

**Test.** `TestIndexedValuesShowInNoReportOrMessage`.

**Cost.** The ranges of one index show the same bounds, and are told apart by their IDs.
