# 960. A new voter could lead around a seal, and one old disk then lost a write

**How it showed.** By reading, while weighing [693](693-crash-in-a-change-of-voters.md), and then staged. No release had seals.

A and C have a [seal](../decisions/second-crash.md) against B, and D is to replace B. C stores the entry that makes D a voter, and is cut off before it hears that this has committed.
B returns, and reaches D but not A, so nobody has the seal lifted. A and B elect D, and a write is acknowledged. Then A's disk is put back. C endorses A, the keepers agree, and the two serve without that write.

**Cause.** A duty keeps A from exchanging messages with B. Among three voters, that puts C in every majority. A fourth can count both as their leader. The argument had taken A to need the second step to go on without C.

**Fix.** A replica endorses nobody while its log has a change of voters that it has not applied, committed or not. The first step cannot commit without C, so C always has it by then.

**Its twin.** After the second step, the voter that left may not know that this has committed, and can still be elected by A and B, around a new seal of A and D. It steps down before it serves, but two logs could then differ under one term.
So the next seal is offered only with a later entry. Whoever lacks that gets no vote, and whoever has it knows.

**Cost.** The time in which a crash makes a range wait is one round trip longer at each end.

**Tests.** `TestIncomingVoterLeadsNoWayAroundASeal`, `TestNoSealIsOfferedWhileTheOutgoingVoterCanBeElected`, and in the model `TestChangeOfVotersUnderASealLosesNothing`.
