# 2126. A hot key whose transactions also add kept 4 to 52% of its rate

**Found by** a stress test that ran two releases in turn.

**Cause.** Since [1405](1405-early-read-past-a-false-condition.md), no run saw early the write of a commit with an untried add, and the client handed on no write that came with an add.
Each turn then held a round of prepares, or at least a round trip.

**Fix.** An add is [assumed](../decisions/assumed-adds.md) to succeed if a recent commit of its chain added to the same counter and left it room.

**Left.** A transaction that adds to another counter than those before it still costs the key a round of prepares.

**Tests.** `TestHotKeyKeepsItsRateWhenItsTransactionsAdd` and `TestHotKeyKeepsItsRateInCompany`, on simulated time. The decision lists those of its safety.
