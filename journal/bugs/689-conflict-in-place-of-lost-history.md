# 689: a commit whose history was gone got a conflict

**Seen.** A test of the TypeScript client failed once. It resends a commit whose snapshot is older than `history`, and the client ran the function again where it should have reported an unknown outcome.

**Cause.** Clients take a conflict as proof that no copy of the commit has passed, so a snapshot that is gone must give `not_covered`. The short cuts that fail a commit for a write in flight came before that check.
The newest of them, for a written part, made the test meet it.

**Fix.** The one place that turns those short cuts into a conflict checks the snapshot first.

**Test.** `TestCommitWhoseHistoryIsGoneHasNoConflictWithAWrittenPart`.
