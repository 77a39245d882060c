# 960. A new voter could lead around a seal, and one old disk then lost a write

**How it showed.** By reading, while weighing [693](693-crash-in-a-change-of-voters.md), and then staged. No release had seals.

A and C have a [seal](../decisions/second-crash.md) against B, and D is to replace B. C stores the entry that makes D a voter, and is cut off before it hears that this has committed.
B returns, and reaches D but not A, so nobody has the seal lifted. A and B elect D, and a write is acknowledged. Then A's disk is put back. C endorses A, the keepers agree, and the two serve without that write.

**Cause.** A duty keeps A from exchanging messages with B. Among three voters, that puts C in every majority. A fourth can count both as their leader. The argument had taken A to need the second step to go on without C.

**Fix.** A seal stops counting once the first step is logged. The same hole lay after the second step, where the voter that left could still be elected, and is closed too. See [the decision](../decisions/second-crash.md#changes-of-voters).

**Tests.** `TestIncomingVoterLeadsNoWayAroundASeal`, `TestNoSealIsOfferedWhileTheOutgoingVoterCanBeElected`, and in the model `TestChangeOfVotersUnderASealLosesNothing`.
