# 3124. A get that met a restore's commit could find its target empty

**Found by** the outside check, in 2 of about 500 restores: `not_found` came between answers of `span_busy` and the restored row. One had no fault near it. That was serializable, but I10 promises `span_busy` until the restore ends.

**Cause.** A read of the present keeps its time when it is tried again, as after finding that it needs the disk. If the restore was promised or committed in between, it lay above that time. The read then neither waited for it nor saw it, and it no longer counted as filling.
With a pause of 3 ms at that point, 47 gets in 40 restores showed it, and none in 120 with the fix.

**Fix.** Such a read chooses its time anew. That holds for gets, scans and histories, which share the choice.

**Test.** `TestGetThatIsOvertakenByARestoreNeverFindsItsTargetEmpty`, and a planted bug.

## The rest

**Found by** an independent tester: scans, counts, fingerprints, exports and gets of several keys still succeeded without the restored rows, about once in each restore.

**Cause.** Those choose one time, and then ask each range as of it. Three checks each covered a phase of the restore, and a time below the vote passed them all while the restore was promised.
Only scans were checked after the commit, so a transaction's gets, and those of `/v1/get` with several keys, passed then too.

**Fix.** One file of the holder, `answerable.go`, decides for gets, scans and histories. A read whose caller named no time waits for a promised restore whatever its vote, and is refused if that then commits above it.
The gateway marks the gets of several keys as such reads. TypeScript's transactions do so with the header `waybill-of-present`. See [the decision](../decisions/hedged-reads.md#short-cuts-serve-only-plain-keys).

**Tests.** `TestReadThatBeganDuringARestoreNeverFindsItsTargetEmpty`, `TestReadThatMeetsAPromisedRestoreIsAnsweredOnceThatIsAborted`, `TestGetsOfATransactionOverHTTPDoNotPassOverARestoresRows`, and two planted bugs.

**Cost.** A later page may wait for the moment between a restore's promise and its outcome. Followers no longer answer the gets of TypeScript's transactions, as they never did for the other clients'.
