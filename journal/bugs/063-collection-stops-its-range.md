# 63. Collecting a hot key stopped its range for half a minute

**How it showed.** Found by review. At 500 writes a second, one entry walked 56 million versions every six hours, and a write waited 36 s for it.

**Fix.** A key with more than a page of garbage gets steps of its own. Each entry names the stretch of timestamps that it erases, so neither the versions that stay nor the erasures of
earlier steps are walked. The key's last step is planned from its top again, since only that proves that nothing is left beneath a deletion. The fields are sent from cluster version 4 on.

**Cost.** 36 million versions took 79 s in steps and 57 s at once, on a busy machine. The longest step took 1.1 s with its planning.
In the review's case, a node with 56 million versions, the slowest write in 200 s of collection took 0.3 s.

**Tests.** `TestLongHistoryIsCollectedInSteps` (replicas, with crashes), `TestLongHistoryIsCollectedInSmallSteps`, `TestCollectionThatResumesTooLowBringsNothingBack`, and the engine's model test.
