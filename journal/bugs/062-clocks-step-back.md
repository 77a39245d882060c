# Bug 62: after all clocks stepped back, `now` missed acknowledged commits

**Seen as** `now`, and the end of a backup or feed, below a commit that had been acknowledged, though the clocks agreed exactly. Found by review.

**Cause.** Where the ranges are many or slow to ask, a node waits out the clock offset from its own reading. Holders go on committing above their high-water marks,
which the clocks had reached before the step.

**Fix.** The clock notices when its wall falls behind the monotonic clock or the agreed time, and remembers the highest time that it may have shown. After a restart that is the durable bound,
and a node that was away meanwhile learns it from the ceilings that its peers grant.
The wait starts from there. If it takes over 3 s, every range is asked instead, however many there are.

**Cost.** Such a `now` may wait 2 s just after a node's restart.

**Tests.** `TestNowCoversCommitsAfterAllClocksStepBack`, `TestNowCoversCommitsAtANodeThatMissedTheStepBack`.
