# 693. A crash during a change of voters makes a range wait for an absent node

**Open, and kept.** A range's [seal](../decisions/second-crash.md) does not count from when the first step of a change of voters is logged, until the entry after the second. If a voter is absent and another crashes in between,
the range waits for the absent one. That is a few round trips for each move. It has been staged, and not seen in a drill.

**Why.** A seal does not bind the fourth replica, and each way of letting it count for longer loses a committed entry in the model. See [the decision](../decisions/second-crash.md#changes-of-voters).
On the real stores, [the search](../decisions/search.md) loses a write if the seal counts for just one round trip more.
That does not show that no rule could be safe. One with seals that bind the fourth replica may be, and has not been modelled. So this stays an exception to the 5 s within which such a range should serve again.

**Tests.** `TestSealCannotCountDuringAChangeOfVoters` prints the histories. `TestRangeServesAfterACrashInAChangeOfVotersBesideAStoppedStore` is expected to fail.
