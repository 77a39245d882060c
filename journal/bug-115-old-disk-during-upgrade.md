# Bug 115: part-way through the upgrade, a cut-off peer still vouched for an old disk

**Seen as** [bug 5](bug-005-cut-off-witness.md), with the node that had the write upgraded and the other two at `6de72b7`. The docs admitted only bug 4 for such a range.
Found by an independent tester of the core.

**Cause.** The two old programs are a majority, and vouch for each other by their own rule while the upgraded node is off.

**No fix is possible in the new program,** which is not running when they overwrite the entry. With two of the three upgraded, the case passed in each arrangement.
P9's limits now say that a range has the old release's holes until its last node is upgraded.

**Test.** `TestOldDiskBesideTwoReleasedNodesLosesNoWrite`, which is expected to fail. It builds `6de72b7`, so it needs `-tags released`, and takes about 35 s.
Having the upgraded node report the loss on its return was not built.
