# Bug 115: part-way through the upgrade, a cut-off peer still vouched for an old disk

**Seen as** [bug 5](005-cut-off-witness.md), with the node that had the write upgraded and the other two at `6de72b7`. The docs admitted only bug 4 for such a range.
Found by an independent trial of the core.

**Cause.** The two old programs are a majority, and vouch for each other by their own rule while the upgraded node is off.

**No fix is possible** in an upgrade from that release that takes a node at a time. The new program is not running when they overwrite the entry, so it could only act before or after.

| When | It could | But |
|---|---|---|
| Before | Never be the second copy of a write, while two replicas are old | The range then serves nothing while the second node is stopped for its upgrade, or if an old one dies. That is an upgrade that stops the cluster, which anyone may choose |
| After | Put the write back | Others have read and written the range without it. And in the test's run it cannot know: a crash leaves the entry uncommitted on its disk, just as if it had never been acknowledged |

**Fix.** Nodes [no longer work beside that release](../decisions/upgrade-window.md), and its rule of vouching is deleted. `72cf4eef` vouches as this program does.

**Test.** `TestOldDiskBesideTwoReleasedNodesLosesNoWrite` failed beside `6de72b7`, and passes beside `72cf4eef`. It needs `-tags released`.
