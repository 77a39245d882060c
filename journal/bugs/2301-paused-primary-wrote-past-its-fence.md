# 2301. A paused primary wrote past its fence

**How it showed.** A primary of one node was paused, and its standby took over. When it resumed, it acknowledged all six commits that had queued up, though the storage was in reach. Three nodes refused all of 18, but only because their look was faster than their elections.

**Cause.** A node waited for a look only after a start.

**Fix.** A node that has stood still for 3 s takes no write until it has looked again, or tried that for 3 s. That costs each commit one reading of the clock, which also counts a suspension.

**Tests.** `TestPrimaryThatWasPausedTakesNoWriteAfterATakeover`, `TestGateWaitsAfterAPause`.
