# 770. A whole recovery kept the outcome of an attempt that was barred

**How it showed.** Among seven nodes, the holder of the own IDs' range was cut off from its two peers with a decision at the end of its log. They elected another, barred the attempt, and
its part was dropped. Then both were lost. After `recover apply --whole`, `txn status` said `committed`, and the repeat was acknowledged with its counter's new value. The key was absent.

**Cause.** A recovery applies a log's whole tail, and the revert drops only outcomes after the whole time. That time went by users' ranges and unresolved parts alone. It missed what
the other ranges decide about users' keys.

**Fix.** There are two such decisions, and the whole time now lies before each that is in doubt:

- An outcome under an own ID that the survivor does not know to be committed.
- The commit of an import that a recovered range has promised, if the cluster's own tables are recovered too. The import then fails, though it may have committed before the ranges' floors. This one was found by reading.

**Not chosen.** Counting the floor of the own IDs' range would also undo each transaction whose outcome is lost. But that floor is old wherever own IDs are seldom used, so such a cluster
would give up all writes since its last backup for nothing. A lost outcome stays `unknown`, as P4 says. A trial showed that its repeat applies twice, and that `apply` gave no sign of that. It now does.

**Tests.** `TestWholeTimeIsBeforeAnOutcomeThatMayNotHaveCommitted`, `TestWholeTimeIsBeforeAnImportWhoseCommitMayBeLost`.
