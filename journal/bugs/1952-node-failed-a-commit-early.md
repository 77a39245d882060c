# 1952. Over gRPC and HTTP, overload failed a begun transaction well before its deadline

**Found by** a reading of the promises against each other. The fix of [193](193-failed-before-its-deadline.md) had covered only the Go client.

**How it showed.** With slow disks and deadlines of 1 s, all of 322 commits that a node refused had over 50 ms left.

**Cause.** A commit is passed over two turns before its deadline, and the node answered at once.

**Fix.** It answers 50 ms before the deadline. Any later, and the caller might hear nothing, and so not know that nothing was applied.

**What no program can do.** If a key's queue takes longer than the deadlines, some commits cannot succeed in time. The deadline then ends them.

**Test.** `TestNodeFailsACommitForOverloadOnlyWhenItsAnswerIsDue`.

**Cost.** Such a call returns up to two turns later.
