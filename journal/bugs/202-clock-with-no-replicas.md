# 202. Nobody noticed the wrong clock of a node with no replicas

**How it showed.** In a new cluster of 14, such a node was two hours off. `status` was healthy, its `/ready` was 200, and it dated its transactions by its own clock. Found by an independent trial of the core.

**Cause.** As in [bug 201](201-minority-of-peers.md): clocks were compared only between stores that share ranges.

**Fix.** The same. Such a node now has an agreed time, and so may wait out its clock for `now`. Its witnesses therefore also tell it of a time that their clocks were set back from.

**Test.** `TestWrongClockOfANodeWithNoReplicasIsNoticed`, `TestNowCoversCommitsAtANodeWithNoReplicasThatMissedTheStepBack`.

**Cost.** See bug 201.
