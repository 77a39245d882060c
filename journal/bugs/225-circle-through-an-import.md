# 225. A decision waited for an import that waited for its parts

**How it showed.** We counted barred attempts in 720 shapes of `TestEveryShapeOfTrafficGetsThrough`, while checking [bug 203](203-lost-attempt-kept-its-parts.md). A healthy cluster should have none, and had one, in shape 8 of seed 54. Its keys stood still for half a second.

**Cause.** An attempt yields to a promised import, which may be waiting for its parts. But a commit in one range waited for the import and kept its place in the commit queue, and a decision waited behind that. Only the bar of the part ended the circle.

**Fix.** A commit that waits for an import leaves the queue, as one does that waits for an older part (X12).

**Cost.** Runs that read its write early are made again.

**Test.** `TestCommitThatWaitsForAnImportLeavesTheQueue`.
