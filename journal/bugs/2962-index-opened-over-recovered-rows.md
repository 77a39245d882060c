# 2962. An index that was being filled during `recover run` could miss rows

**Found by** reading which of a stop's effects a [recovery while the rest serves](../decisions/recovery-while-running.md) does not have. No release had it.

**Cause.** A recovered range waits only for the end of the indexes that the surveys showed as whole. A fill that had read a row before it went back went on from its checkpoint, and opened its index.
Lookups then missed that row until the keeper replaced the index, for up to 2 s.

**Fix.** Just before it opens an index, the job asks all the rows' ranges. If one has lost history since the index was made, it waits to be replaced.

**Test.** `TestIndexThatWasBeingFilledServesNoLookupOverRecoveredRows`.

**Left.** The job could still have asked before the loss, and have its next request arrive between the surveys and the shares, over 20 s later. No test has reached that.
