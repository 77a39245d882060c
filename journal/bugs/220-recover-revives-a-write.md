# 220. `recover` applies a write that was reported as aborted

**How it showed.** Suspected by a reader of `recover`, and shown with a test. A holder put a write in its log, and died. The other two answered `txn status` with `aborted`, and were then lost.
After the recovery the write was there. `revert --to` the time that the plan called whole kept it.

**Cause.** A recovery applies the survivor's whole log, and the plan took its time from the end of that.

**What cannot be had.** Had one more replica got the entry, it would have been committed and acknowledged, and the survivor's disk would be the same in every bit.
So dropping the tail loses acknowledged writes, the last of every idle range among them, and keeping it may revive one. It is kept, since that goes wrong only if a leader was replaced while the survivor was away.
An import's decision can be checked against its ranges: see [bug 219](219-recover-revives-a-decision.md).

**Fix, in part.** The plan's time is the floor at the last entry that the survivor knows to be committed. Reads as of then, and a revert to then, have no such write.

**Cost.** That time is earlier by a range's last write, since a log learns of a commit with its next entry.

**Tests.** `TestPlanNamesATimeBeforeAnyWriteThatItMayRevive`. `TestRecoveryRevivesNoWriteThatWasCalledAborted` passes with [`--whole`](341-recover-serves-parts.md).
