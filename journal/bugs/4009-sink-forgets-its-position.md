# Bug 4009: a Kafka sink whose topic of cursors was lost left a gap

**Found by** an independent tester.

**Seen as** "another copy of the sink has taken over", with no other copy, and after the restart a topic that lacked 148 of 228 versions.

**Cause.** The sink made the topic again, and took a missing claim for a rival and a missing position for a new sink.

**Fix.** A sink that finds records in the main topic but no sink's claim among the cursors, or that misses its own, writes a record there that says so. From then on no sink without a position starts
unless it is given that record's code. One that was running prints its last cursor. A webhook's lock file likewise shows that there has been a position.

**Tests.** `TestASinkThatLosesItsTopicOfCursorsStopsAndNamesTheWayOn`, `TestNoPartTakesALostPositionForANewSink` and `TestAWebhooksPositionThatIsGoneIsNoNewSink`.

**Cost.** New sinks to a topic that had other records before its first sink need `--confirm`.

**Left.** Nothing shows a loss while the sink is stopped, if its topic has never had a record.
