# 571. An unanswered `Init` said that nothing had happened

**How it showed.** `TestInitSaysWhenListedNodesDoNotCome` failed in 5 of 24 runs on a starved core: the cluster was founded, and the error was `unavailable`.

**Cause.** The node says 250 ms before the deadline that its ranges still lack replicas. If that came late, the Go function passed its own timeout on. The command already called that an unknown outcome.

**Fix.** If a node was reached and none answered, the outcome is unknown.

**Left.** Once a node has said what it waits for, that stays the error, though the deadline may have cut a later call short. A second `Init` is refused if that one founded a cluster.
Calling each such end unknown was tried, with no new call in the last second. On a starved core it turned true refusals into doubt.

**Test.** `TestInitThatIsNotAnsweredDoesNotSayThatNothingHappened`.
