# 1326. The operator was told to remove the only copy of acknowledged writes

**Found by** the tester of the operator's tools.

**How it showed.** After `recover`, a lost node returned with 20 writes that no other had, and set its store aside. Its log said to remove that once `status` was healthy, which it was, with no word of the directory.

**Cause.** The log's advice did not ask whether the store was spare, and `status` named earlier stores only when room was short.

**Fix.** Only a spare store gets that advice. `status` has a note for every other one, until it is moved away. The manual and the note on room say to move such a store, not to remove it.
Two more remedies were mended on reading. A node that cannot go on advised an empty store, even if all nodes had stopped alike. And `status` told a recovery's only survivor to add a `--join`, which would have made it wait.

**Test.** `TestStatusNamesTheStoresThatLostNodesSetAside`.
