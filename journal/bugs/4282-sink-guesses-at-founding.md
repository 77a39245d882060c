# Bug 4282: a new sink took removed history for a new cluster

**Found by** an independent tester.

**Seen as** 1 of 41 versions in a topic, with no error. A new sink had waited for Kafka for longer than `history`, which was then raised. Its span was a queue, and empty at the oldest covered time.

**Cause.** A sink whose first run was not covered guessed that the cluster had been founded since, from the present `history` and an empty span. With a certificate that may not read settings, it assumed 25 hours.

**Fix.** A range keeps the time of the cluster's founding, and its refusal says so while its history still begins there. The sink goes by that, and reads no setting.

**Tests.** `TestANewSinkThatHasWaitedBeyondTheHistoryStops` and `TestASinkMayBeRunBeforeItsClusterIsFounded`.

**Cost.** One field in a range's state. A cluster that an earlier release has founded lacks it, so a sink that was first run 2 s or more before such a cluster answered, and before its founding, stops with `not_covered`.
