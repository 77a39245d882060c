# Bug 20: any traffic slowed a repair fifteenfold

**Seen as** 300 empty ranges that took 50 s to get their replica back beside 100 reads a second, and 3 s without. Found by review.

**Cause.** Above 20 requests a second for each node, repairs shared the pace of balancing.

**Fix.** A range that lacks a replica gets it at ten times that pace. A store that is losing a fifth of its time falls back to the old one: the trial patch had no pace at all, and the one large repair
that was run had already filled every machine.

**Cost.** More flushes beside traffic while a repair lasts. That was not measured, and the run on 1,006 nodes that was not seen to settle was not repeated.

**Test.** `TestTrafficDoesNotHoldUpARepair`.
