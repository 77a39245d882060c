# The advice after a failed rejoin lifted the fence

**Found by** an independent tester.

**How it showed.** An old primary's rejoin failed, and the error advised `standby unfence`. Both clusters then took writes.

**Cause.** The advice took the stop for the rejoin's own. On an old primary it is the fence's or, after `--unfenced`, all that stops it.

**Fix.** The error advises only a repeat, with another file's name. The manual and `status` offer `unfence` only where no cluster has taken over. A fence that is found during a rejoin's stop takes its place.

**Test.** `TestRejoinRefusesWhatItCannotProve`, `TestPrimarysRule`.

**Cost.** None.
