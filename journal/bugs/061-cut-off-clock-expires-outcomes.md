# Bug 61: a cut-off node's wrong clock made writes `too_old`

**Seen as** `too_old` for every write at a node that had been cut off with its clock ahead, and at the nodes that got its snapshots. Found by review.

**Cause.** A node that hears nobody is never told that its clock is wrong, so the outcomes' horizon followed it.

**Fix.** The horizon goes by the agreed time, which then runs on the monotonic clock: see [bug 58](058-clocks-ahead-delete.md). A horizon that was stored before stays, since its outcomes are gone.

**Test.** `TestOneClockAheadWhileCutOffExpiresNoOutcome`.
