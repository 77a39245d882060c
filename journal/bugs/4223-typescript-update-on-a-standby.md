# 4223. A TypeScript `update` that only read failed on a standby

**Found by** an independent tester.

**How it showed.** It failed with `read_only`, which also took the place of the function's own error.

**Cause.** That client checks a run's reads by a commit with no writes, since its snapshot may lack an acknowledged commit. A standby refuses every commit.

**Fix.** After that refusal the function runs again on a snapshot that begins at the cluster's present, as a `view` does, and so needs no check. Taking the refusal for a pass would have been wrong on a fenced primary, whose first snapshot can be behind.

**Cost.** Such a function runs twice. `view` runs it once.

**Test.** `TestUpdateThatOnlyReadsWorksOnAStandby`.
