# 590. A farewell from a third store undid a leave, and an old disk lost a write

**How it showed.** By reading the built rule against [its model](../decisions/second-crash.md). A staged history then lost an acknowledged write in each of three runs. No release had the rule.

**Cause.** Leave shows that two stores, A and C, cannot have the farewell from each other again. In the model there is nobody else. But a store promises all its peers, and a third, D, may not have heard of its return.
A and C gave leave before any heartbeat had reached them, restarted, and so forgot it. D told C of the farewell in another range, and C made a seal with A. The returned store then used its leave
to go on with A alone. A's disk was put back, and C cleared it.

**Fix.** A farewell that comes in a seal counts only for that seal's two parties. One that comes from the stopped store itself still counts for all that it promised.

**Not chosen.** Giving leave only once the returned incarnation is on disk. An old disk forgets that, and stores that no longer share a range exchange no heartbeats.

**Cost.** A restarted store can no longer make a seal with one peer on another's word. If that peer does not believe the farewell either, the two need keepers.

**Test.** `TestFarewellFromAThirdStoreDoesNotUndoALeave`, and a planted bug.
