# Bug 18: a follower could never back its new leader

**Seen as** lease moves and replica changes that never ended, until the next election. Found by review.
Once `status` counted only followers that back their holder, an ordinary rolling restart showed it too.

**Cause.** A store that asks for votes, or releases its followers, leads no earlier term. The follower took all those terms for over, though another store
could still win one of them.

**Fix.** A release ends only the lease that the follower backs. It costs nothing.

**Test.** `TestVainPollOfTheLastHolderLeavesFollowersFreeToBackTheNext`.
