# 3124. A get that met a restore's commit could find its target empty

**Found by** the outside check, in 2 of about 500 restores: `not_found` came between answers of `span_busy` and the restored row. One had no fault near it. That was serializable, but I10 promises `span_busy` until the restore ends.

**Cause.** A read of the present keeps its time when it is tried again, as after finding that it needs the disk. If the restore was promised or committed in between, it lay above that time. The read then neither waited for it nor saw it, and it no longer counted as filling.
With a pause of 3 ms at that point, 47 gets in 40 restores showed it, and none in 120 with the fix.

**Fix.** Such a read chooses its time anew. That holds for gets, scans and histories, which share the choice.

**Test.** `TestGetThatIsOvertakenByARestoreNeverFindsItsTargetEmpty`, and a planted bug.
