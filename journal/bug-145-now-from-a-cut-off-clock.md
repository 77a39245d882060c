# 145. A cut-off node gave a time in the future, and a feed from it skipped commits

**How it showed.** A node was cut off with its clock 25 s ahead. A follower that began there missed the first 39 of 60 later rows, with no error. Found by an independent tester of the core.

**Cause.** `now` falls back on waiting out one node's clock. That only asked whether most peers disagree, and a node that hears none has nobody against it.

**Fix.** The clock must be confirmed: no more than 250 ms beyond the agreed time (T3), which a node has only once others have bridged its downtime. Otherwise the node answers `unavailable`, and the caller asks another.

**Test.** `TestCutOffNodeGivesNoTimeFromAWrongClock`.

**Cost.** A node that starts while cut off gives no `now`, even if its clock is right.
