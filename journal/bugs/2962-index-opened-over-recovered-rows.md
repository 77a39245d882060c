# 2962. An index that was being filled during `recover run` could miss rows

**Found by** reading which of a stop's effects a [recovery while the rest serves](../decisions/recovery-while-running.md) does not have. No release had it.

**Cause.** A recovered range waits only for the end of the indexes that the surveys showed as whole. A fill that had read a row before it went back went on from its checkpoint, and opened its index.
Lookups then missed that row until the keeper replaced the index, for up to 2 s.

**Fix.** Just before it opens an index, the job asks all the rows' ranges. If one has lost history since the index was made, it waits to be replaced.

**The rest of it.** The job could still have asked before the loss, and have its OPEN arrive between the surveys and the shares. A test that sends such an OPEN got two rows of three.
So the job now makes the index known to the entries' ranges before it asks, with a CLOSE that closes nothing, and a plan ends those indexes too. Either the surveys find the index, or the rows' ranges tell of their loss.
The rows' marks would not have done: the lost nodes may have had the only ones. A late CLOSE makes a range know a dropped index again, so it refuses an OPEN from before its history unless it has had one.

**Tests.** `TestIndexThatWasBeingFilledServesNoLookupOverRecoveredRows`, `TestIndexThatOpensAfterTheSurveysServesNoLookupOverRecoveredRows` and `TestIndexOpensAtNoTimeBeforeTheHistoryThoughALateCloseCameFirst`.
