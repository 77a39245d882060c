# K66. The ledger held a read only to other processes' commits of 50 ms before

**Found by** a reading of the [changed tests](test-changes.md).

**What could pass.** With several client processes, a read that missed a commit which another process was told of within the last two rounds of notes.

**Cause.** Only those rounds ordered the events of different processes.

**Fix.** On Linux, a note has a reading of its machine's monotonic clock. A read must see each version that its own machine was the first to report, from the moment at which that knew of it.
Reads are judged a round later, since the process that was told earlier may already have been in the next round.

**Limit.** Different machines share no clock, so the rounds still order their events. To do better would take a message before each read.

**Test.** `TestSharesOfOneMachineCatchAReadThatIsStaleByAMoment`.

**Cost.** Up to two readings of the clock for each request, two more numbers in a note, and 16 bytes for each commit in the record. The load's top rate was not measured again.
