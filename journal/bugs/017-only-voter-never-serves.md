# Bug 17: the only voter never served after a restart beside a lost learner

**Seen as** a growing one-node cluster that served nothing after a power cut from which its new node did not return. Found by review.

**Cause.** A store that shared a range and heard nobody could not carry its bound over the time for which it had been down.

**Fix.** A range's sole voter goes by its own clock once it has had time to hear its peers: see [bug 60](060-clocks-ahead-leave-a-floor.md). It costs nothing.

**Test.** `TestOnlyVoterServesAfterARestartBesideALostLearner`.
