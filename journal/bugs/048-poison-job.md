# Bug 48: a poison job ended the cluster at every restart

**Seen as** two of three nodes that panicked, again after each restart, from one backup to an endpoint with an oddly escaped IPv6 zone.
Found by review.

**Cause.** The URL's canonical form did not parse to the same URL, and the second parse's error was dropped. A job is stored before it runs, so each heir met the same panic.

**Fix.** Such an endpoint is refused. For the kind: a panic in a runner fails its job, or parks it if it cannot fail. What no `recover()` catches, such as a panic on another
goroutine or a lack of memory, is counted: the fifth adoption in a row fails the job, and two more park it. An owner that was only stopped, paused or cut off clears the count, and so
does a checkpoint from one that has lasted a minute. The ranges of a parked import still get its outcome.

**Cost.** A job also fails if five of its owners in a row are killed for other reasons, or by another job beside it. Nodes of `6de72b7` do not count.

**Tests.** `FuzzCanonicalURLMeansTheSame`, `TestJobThatPanicsFailsOrIsParked`, `TestJobThatKeepsEndingItsOwnerFailsAndIsThenParked`,
`TestJobPastItsDecisionIsParkedWithItsOutcome`, `TestOwnerThatIsStoppedOrPausedDoesNotCountAgainstItsJob`.
