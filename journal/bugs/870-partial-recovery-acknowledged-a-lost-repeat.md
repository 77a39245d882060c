# 870. After a partial recovery, a repeat was acknowledged though its writes were lost

**How it showed.** It is what bug 770 left. After `recover apply --keep-partial`, `txn status` said `committed` and a repeat succeeded, while the key was absent.

**Cause.** The outcome under an own ID lies in another range than its writes. It outlives them if the lost replicas had barred the attempt, or if the survivor of a written range lagged.

**Fix.** Before the survivors serve, one node turns every such commit after the whole time into a refusal. A repeat then fails with `too_old`, and `txn status` gives `unknown`.
If some users' keys start empty, that holds for all outcomes, since nobody knows yet to which time they will be restored.

**Not chosen.** Deleting the outcomes would let a repeat apply twice what did survive. Marking only the unconfirmed tail of the own IDs' log would miss the lagging survivor.
An outcome does not name its keys, so transactions that lost nothing are marked too.

**Tests.** `TestPartialRecoveryAcknowledgesNoRepeatWhoseWritesMayBeLost`.
