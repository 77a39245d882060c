# 342. A lease move every 60 ms starved a slow Update

**How it showed.** Found by an independent trial. Two slow Updates did not commit in 40 s.

**Cause.** A handoff carried a lock only once it had been renewed, which is after 100 ms. Runs of under a second renew nothing, so any lease that stayed for less than such a run starved it too.

**Fix.** A handoff also carries the locks of owners that have had two conflicts. That is harmless now that it no longer renews them (307).

**Test.** `TestSlowUpdateGetsThroughWhileItsLeaseMovesAllTheTime`.
