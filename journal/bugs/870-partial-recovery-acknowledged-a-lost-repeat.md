# 870. After a partial recovery, a repeat was acknowledged though its writes were lost

**How it showed.** It is what bug 770 left. After `recover apply --keep-partial`, `txn status` said `committed` and a repeat succeeded, while the key was absent.

**Cause.** The outcome under an own ID lies in another range than its writes. It outlives them if the lost replicas had barred the attempt, or if the survivor of a written range lagged.

**Fix.** A recovery turns such outcomes into refusals. See [the decision](../decisions/outcomes.md#after-a-recovery).

**Tests.** `TestPartialRecoveryAcknowledgesNoRepeatWhoseWritesMayBeLost`.
