# 283. An import's keys could wait over 3 s after a slow failover

**How it showed.** `TestImportsKeysServeWithinThreeSecondsOfItsNodesLoss` was seen at 2.87 s. In 200 runs of 24 losses each it never failed, and the longest wait was 2.90 s.
With a failover that is made to take 2.2 s, the wait was over 3 s.

**Cause.** If the job's node also held the keys' lease, three waits came in turn: the failover, 0.4 s before the new holder asked the owner, and 0.4 s for the owner to count as silent.

**Fix.** An owner whose claim has half run out is asked at once. In 151 runs the longest wait was 2.62 s.

**Cost.** A node whose requests wait for an import reads the roster and the owner's row once more, at most every 0.4 s. A failover of over about 2.5 s still takes these keys past 3 s.

**Test.** `TestImportsKeysServeWithinThreeSecondsAfterASlowFailover`.
