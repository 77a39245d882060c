# 299. One node's stale storage key failed every backup, and was not named

**How it showed.** With one node of four refused by the storage, each sizeable backup failed with "check the credentials of this process". That node logged nothing.

**Cause.** A task went to another node only after `unavailable`, and its error did not say where it had arisen. A job whose owner was refused simply failed.

**Fix.** A node that is denied gets no more of that job's tasks. An owner that fails compares itself with three other nodes, and passes the job on if only it cannot use the URL.
The result and `status` name the node, and it logs the refusal itself.

**Cost.** A job that fails for its storage takes up to 2 s more to do so.

**Test.** `TestJobsGoOnWithoutANodeThatCannotUseTheStorage`, `TestBackupThatNoNodeMayWriteFailsAndNamesOne`.
