# 693. A crash during a change of voters makes a range wait for an absent node

**Open.** A change of voters ends a range's reliance on its [seal](../decisions/second-crash.md), and the next is made after the second step. If a voter is absent and another crashes in between, the range waits for the absent one.
That is a few round trips for each move. It has been staged, and not seen in a drill.

**What would fix it.** A seal for a joint configuration, which must first be proved in the model. Starting no moves beside an absent node would not do, since repairs and decommissions need them.

**Test.** `TestRangeServesAfterACrashInAChangeOfVotersBesideAStoppedStore` is expected to fail.
