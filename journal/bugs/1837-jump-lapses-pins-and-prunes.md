# 1837. A jump of the clocks lapsed pins, and deleted joined links at once

**Found by** a reading, by the tester of the operator's tools.

**How it showed.** In the simulator all clocks jumped by a day. An expiry then deleted a chain that another cluster had just pinned, and a compaction deleted links that had been joined a minute before.

**Cause.** Both judged an age by one reading of the clock, unlike the [other deletions](K7-lasting-jump-deleted-live-rows.md).

**Fix.** They go by the steady time too.

**Cost.** A job on a node that has run for under an hour takes no pin for lapsed, and deletes no joined links.

**Tests.** `TestJumpOfTheClocksLapsesNoPin`, `TestJumpOfTheClocksDeletesNoJoinedLinks`.
