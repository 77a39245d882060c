# 145. A cut-off node gave a time in the future, and a feed from it skipped commits

**How it showed.** A node was cut off with its clock 25 s ahead. A follower that began there missed the first 39 of 60 later rows, with no error. Found by an independent trial of the core.

**Cause.** `now` falls back on waiting out one node's clock. That only asked whether most peers disagree, and a node that hears none has nobody against it.

**Fix.** The clock must be confirmed: no more than 250 ms beyond where a majority of all the clocks has got (T3). The first fix went by the agreed time, and a second trial showed that a pair which is cut off together comes to agree on its own. Otherwise the node answers `unavailable`, and the caller asks another.

**Test.** `TestCutOffNodeGivesNoTimeFromAWrongClock`, `TestCutOffPairGivesNoTimeFromWrongClocks`.

**Cost.** Nodes that have heard no majority since their starts give `now` only while all ranges answer, even if their clocks are right.
