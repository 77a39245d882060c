# 2922. A part whose anchor had become a standby's was never decided

**How it showed.** All nodes were killed a moment after a rejoin had begun, while clients went on writing. The rejoin then stood at "giving up the cluster's own writes" for good, also after a restart.

**Cause.** The ranges of an index's entries are not a standby's, so a write leaves a part there before its anchor refuses it. If its coordinator dies, the holder asks the anchor.
A standby's range refused that question as `read_only`, and the step that closes the index waited for the part. On any standby, lookups that meet such a part would have waited too.

**Fix.** A standby's range answers for an attempt, and bars it. Attempts are always the cluster's own. The stuck stores went on with this fix.

**Seen beside it:** [bug 3160](3160-rejoin-taken-for-a-loss.md).

**Test.** `TestStandbyDecidesAPartThatARefusedWriteHasLeft`.
