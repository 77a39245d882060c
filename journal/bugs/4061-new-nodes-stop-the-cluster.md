# 4061. New nodes that never make a store can stop all keys (open)

**Found by** an independent tester.

**How it showed.** A cluster of three was grown to nine, on volumes that were full. Four new nodes got numbers and made no store. The three sound nodes had every replica, and served nothing until those four were decommissioned.

**Cause.** A granted node counts as a silent member at once. `Unborn` excuses a record that has never spoken only in a later life, and a grant asks only whether the members' lease holds before it.

**Why it is open.** It belongs with [4060](4060-largest-zone-stops-all-keys.md). A member that has never spoken should not count, but nodes that disagree on who has spoken must still never form two halves.

**Test.** `TestNewNodesThatMakeNoStoreStopNoKey` is expected to fail.
