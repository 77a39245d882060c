# Bug 4007: a new sink dropped what was written while it waited

**Found by** two independent testers.

**Seen as** 20 of 20 versions missing from a topic whose broker was away at the sink's first start, and 27 of 40 from a webhook while one range was down. The lag then fell to 0.1 s, and nothing told of the gap.
With the whole cluster down, the command exited after 30 s, though the manual says that it waits.

**Cause.** Each try took "the present" anew, and only once the receiver had answered.

**Fix.** The start is the moment of the first run, which the sink counts back from the cluster's time once that answers. The moment is stored at the receiver before the cluster is asked,
and in a local file until Kafka is reached, so a restart keeps it too. Connecting is now one of the steps that the sink repeats. If the cluster no longer covers that moment, the sink stops and says so.
See [the decision](../decisions/sinks.md#starts-owners-and-lost-positions).

A start such as `--since -3s` was still refused if all nodes were down at the first run, as a bare time from before a stop. It now waits that stop out too, but no earlier one.

**Tests.** Those in `test/sinks/start_test.go`.

**Cost.** One more commit at a first start. The start errs early by one question to the cluster, so a version from just before the run may come too.
