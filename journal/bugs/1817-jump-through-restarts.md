# 1817. Clocks that jumped through restarts purged live rows

**Found by** the tester of the operator's tools, in one run of two, and then staged.

**How it showed.** Nodes restarted in turn with their clocks a day ahead. An hour later a schedule of three hours deleted a row that was an hour old.

**Cause.** The fix of K7 had a node note only a jump of its own clock within one run. Here the running node's clock stayed right.

**Fix.** A node notes each jump of the time that a majority confirms, whatever its own clock shows.

A later tester restarted the three nodes only 5 s apart. The one that saw the jump had started with its clock ahead, and compared only with a time that its own clock had shared. It now also keeps the first time that a majority confirms.

**Tests.** `TestNodeThatStartedAheadNotesTheJumpOfTheOthers`, `TestJumpOfMostClocksThroughRestartsMakesNothingOld`. The tester's script takes 70 minutes, and was not run again.

**Cost.** None.
