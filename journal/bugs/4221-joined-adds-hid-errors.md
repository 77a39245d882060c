# 4221. Python and Java committed adds that Go and TypeScript refuse

**Found by** an independent tester.

**How it showed.** A put of the largest counter, an add of 1 and an add of -1 committed. So did an add to text that a later put replaced.

**Cause.** Those clients join a key's writes before they send them, so the node never saw the add that cannot apply.

**Fix.** They check each add against the run's earlier writes of its key, as the other two do, and fail with `invalid` at that call. They still join, so many adds count as one write.

**Cost.** A run keeps its last value of each key until it ends.

**Test.** The scene `overwritten add` in `TestScenes`.
