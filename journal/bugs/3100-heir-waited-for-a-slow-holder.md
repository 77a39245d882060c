# 3100. An heir could not be elected without the slow holder

**How it showed.** [On a fleet](../measurements/fleet-last-runs.md#the-probes-waits), writes to random ranges waited for 5 to 30 s. Six local processes with 6,000 ranges gave 12 s with no fault at all, once one of them was stopped for four fifths of the time, 60 ms at once.

**Cause.** A slow node sheds all its leases together. Each order leaves at once, but the vote that follows waits for the node's loop and its log, which took up to 2.4 s. The node was not silent, so nobody ousted it.
After a second the heir gave the handoff up and polled. The third replica had heard of no handoff, still backed the old holder, and withheld its vote until that sent a release, which it puts off by all the time that its loop loses.
So the heir needed the slow node after all. Each late promise began a new term just before the vote for the last one came: five terms in the range that was traced.

**Fix.** The heir's polls name the lease that the order has ended, and the third replica then drops its backing, as it already did for the ballot of a handoff among five. If a request waits, and the others are quick, the heir polls after 100 ms.
A node of an earlier release ignores the mark, and waits for the release as before.

**Test.** `TestHeirIsElectedWithoutAHolderWhoseVoteIsLate`, and `TestHeirThatNobodyWaitsForIsElectedOnceTheHandoffHasHadItsTime`. Without the fix, neither range is served while the old holder says nothing.
