# K68. One replica of a merged range had six more versions (not reproduced)

**Found by** `TestStandbyShowsOnlyThePrimarysStatesUnderFaults`, once, and put down to garbage ([541](541-merged-replicas-seemed-to-differ.md)).

**Tried.** The tester of power loss and full disks made nine merges of halves with different horizons, on real nodes, in one run. Each replica gave, and backed up, all 43,848 versions that were to be kept.
The test itself passed on 24 more seeds, with a [stricter comparison](K56-replicas-compared-after-collection.md).

**Verdict.** No loss was found. The first run's stores are gone, so its cause stays unproved.
