# 348. A follower that declined a copy was offered it for ever

**How it showed.** A lease moved while a copy was on its way. The follower then never caught up, and a drain waited in vain.

**Cause.** The follower declined the new leader's copy, since the first had arrived. Raft took that for a failure, and started again from the little that it knew of the follower, which called for a copy.

**Fix.** Declining shows that the follower has reached the start of the leader's log, and Raft is told so.

**Test.** `TestNextNodeIsNotStoppedBeforeTheLastHasCaughtUp`.
