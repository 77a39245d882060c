# 286. Many streams that read no answers ended a node

**How it showed.** Found by an independent tester. Up to 2,000 streams of the Go client's protocol, with the `read` role, asked for a value of 60 KB and read nothing. A node capped at 1 GiB died within 28 s, in 2 runs of 2.

**Cause.** Each stream may keep a frame of answers and what is under way, however full the budget is. Nothing bounded the number of such streams.

**Fix.** A stream whose write has taken over a second is *stalled*. A node keeps one of those for each 512 KiB of its budget, and closes the oldest for a further one.
The same scene then left the node alive, at 819 MB, and its slowest put took 3.2 s. That is a margin and no proof: a caller that takes each write just within a second is not counted.

**Cost.** A timer is set for each write to a client. A client whose stream is closed sends its requests again.

**Test.** `TestOnlySoManyStreamsMayHaveStoppedReading`.
