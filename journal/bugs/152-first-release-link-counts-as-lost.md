# Bug 152: a backup that ended across the upgrade from `e96c8f4` counted as lost

**Seen as** "the cluster has lost writes" and a gap for good, when the cluster was stopped for its upgrade between a backup's manifest and the end of its job.
Found by an independent trial of the tools.

**Cause.** The job's next owner recorded the link's head, and the next full backup took every recorded link for one that the ranges had witnessed.

**Fix.** It passes over what the cluster records of a chain that has no witnesses, and of earlier ones. That also covers the records that `6de72b7` wrote so.

**Test.** `TestNoRangeIsAskedForALinkOfTheFirstRelease`.
