# Bug 96: a backup that was wider than its chain gave up the history that was held for it

Found by an independent trial of the tools.

**Seen as** a gap, with exit 0 and no fault. A chain of one prefix was followed by a full backup of all keys, more than `history` after its last link.
The first backup after an upgrade from `e96c8f4` did the same, since it adds the outcomes under own IDs.

**Cause.** A link has one start, which was raised to the oldest time that all its keys had. The hold covered only the chain's keys, and then moved on.

**Fix.** Such a backup first has another job back up the chain's own keys, and then starts from that link's end. A wider incremental, which used to fail, does so too.
A chain that takes over from one that cannot go on leaves own IDs to its next link instead, so an upgrade still costs one full backup.

**On the way.** Two links by one job would have been deleted in part by a node of `6de72b7` that adopted it. And the first version never ended
on a chain with no readable link, whose successor took all keys and so caught up again. That job now takes its keys from the cluster's record.

**Test.** `TestWiderBackupLeavesOutNoMomentOfTheChainsKeys`.
