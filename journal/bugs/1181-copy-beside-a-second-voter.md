# 1181. An only voter's old disk lost a write that its second voter had taken

**How it showed.** The manual named it as a limit of [121](121-disk-of-a-single-node.md), with no test. [A reading of the caveats](../measurements/caveats.md) saw that it breaks the promise about one old disk, and a test then lost an acknowledged write. `72cf4eef` has the same limit.

**Cause.** Take a copy of a range's only voter just before it gains a second. They commit a write, both crash within 250 ms of the copy, and the copy is put back.

| The copy | What went wrong | Fix |
|---|---|---|
| Lacks the promotion | The second voter had heard of a later position, but stored positions only at each tick. The copy passed its check, and elected itself | A replica that hears from an only voter puts the positions into its log at once, ahead of any entry that it acknowledges |
| Has the promotion, but not that it is committed | Its position could be the last that the other had heard of. It elected itself, its entries met the other's committed ones, and the range never served again | An only voter writes a change of replicas and its commit index together. Its own sync is what commits that |

The first fix alone left the second case, which the test met with a copy between two syncs.

**Cost.** One small record in a learner's log for each message, while its range has one voter. A write that was proposed before the promotion is still one of a range with one replica.

**Test.** `TestCopyOfAnOnlyVoterLosesNoWriteThatASecondVoterTook`, which takes the copy at each millisecond of the change.
