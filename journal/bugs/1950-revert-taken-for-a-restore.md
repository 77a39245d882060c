# 1950. `recover` took a large revert of all keys for a restore

**Found by** a tester's reading, and then a test.

**How it showed.** All keys were reverted, no own ID was used afterwards, and a majority was lost. `--keep-partial` was refused, though the survivor lacked nothing.
The advised `--whole` would have gone back to before the revert, and so given up that and every later write. An import that replaced all keys counted in the same way.

**Cause.** A range knew those and a restore in place by one rule. Only the restore replaces the outcomes under own IDs, so only that can be missed by their range.

**Fix.** A range notes that such an import keeps the outcomes, and the survey passes it over.

**Test.** `TestRevertOfAllKeysIsNotTakenForARestore`.

**Cost.** A field in a range's state, from cluster version 6 on. A replacement from before then still counts as a restore, which is the safe side.
