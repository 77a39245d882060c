# 198. An old copy took the place of a node that was running

**How it showed.** `TestStoreThatWasLeftBehindByAMoveExits` failed once on busy cores. It passed 1,000 times under load alone, and failed after 300 when the process was also stopped for up to 2.5 s at random.
The machine that the node had left was granted its next life, and the sound store exited.

**Cause.** Before a life is ended, the node is asked at its address whether it still runs. One question with no answer in 2 s counted as a no. That is by reading: the failed run's log shows only the grant.

**Fix.** It is asked twice, and silence counts only once gossip has missed the store too.

**Cost.** A node that comes to a new address with a damaged or old disk waits for that, which is 3 s in a small cluster and 10 s at 120 nodes.

**Limit.** A node that is down or stalled for longer still loses its life to an old copy, as to any old disk. Its ranges must be served without it first (U6), so no write is lost.

**Test.** `TestOldCopyDoesNotEndALifeThatMissesOneQuestion`.
