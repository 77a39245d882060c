# 178. A merge made a range forget that it was recovered

**How it showed.** A feed that was rightly refused after `recover` resumed over the lost writes, once its range had merged with a neighbour that had been collected past the recovery. Found by an independent trial.

**Cause.** A recovery counted only if it lay within the history of all the range's keys. But a merge keeps the longer history of one side readable.

**Fix.** It counts while any key has history from before it. The mender goes by the same time.

**Test.** `TestRangeIsRecoveredWhileAnyOfItsKeysHasHistoryFromBefore`, and the trial's script on real nodes.

**Cost.** After such a merge, an old restore into the other side may pass for a recovery, until the next collection. That refuses only feeds that start before the restore, which is beyond `history`.
