# K7. Clocks that jumped ahead for over an hour deleted live rows

**Found by** reading, when [58](058-clocks-ahead-delete.md) was fixed.

**How it showed.** In the simulator all clocks jumped by 30 days. An hour later a purge schedule deleted a row of an hour's age. History, backups and outcomes under own IDs go by the same rule.

**Cause.** A reading was trusted once it had lasted an hour, though the nodes had seen it jump.

**Fix.** A node notes the period that its clock passed over, if most clocks agreed with it both before and after. Gossip spreads those periods and saves them, so restarts and new nodes keep them. Every age leaves them out.
They are periods and not amounts, so a jump that all nodes saw counts once.

**Cost.** If the jump was a correction, deletions are late by at most its length, and at most their own age.

No program can tell a jump while no node runs from time that has passed. [2114](2114-jump-while-no-node-runs.md) takes both for a jump.

**Not chosen.** Taking the lowest reading of the whole age would be lost at a restart, and one clock that was behind for a moment would hold deletions up for that long.

**Tests.** `TestLastingJumpOfAllClocksMakesNothingOld`, `TestAgesLeaveJumpsOut`, `TestOnlyAJumpThatMostClocksShareIsKept`.
