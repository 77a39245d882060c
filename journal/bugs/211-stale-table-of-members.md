# 211. An old table of members made a minority of wrong clocks a majority

**How it showed.** Found by an independent trial of the fix of [bug 201](201-minority-of-peers.md). A node was down while a cluster of three grew to seven, and started with its clock 2 h ahead beside one other such.
It kept a bound there, and the others took its word. So did one of three wrong nodes that had lost `data/members`.

**Cause.** Witnesses come from the saved table, and the first heartbeat comes before any gossip.

**Fix.** Each reading of a clock says how many members its store knows of. A store counts those that it lacks as silent, for as long as it hears that reading. Witnesses are chosen before the first heartbeat is sent, which otherwise said none.

**Cost.** One new field in the request for support, and in a witness's reading.

**Tests.** `TestTwoClocksAheadOfSevenLeaveNothingBehindThoughOneMissedTheGrowth` and `TestThreeClocksAheadOfSevenLeaveNothingBehindThoughOneHasNoTableOfMembers` fail without the fix. The trial's three cases held on real nodes, in four runs of four.

What is left is [bug 214](214-nodes-that-ask-no-others.md).
