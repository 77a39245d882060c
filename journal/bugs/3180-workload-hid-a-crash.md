# 3180. The workload reported a node's crash as "context canceled"

**Found by** a run of `demo` that ended with only those words.

**Cause.** A crash cancels the traffic. That gave its own error to the team of clients as the reason, which then took the place of the crash's, with its log.

**Fix.** The team is told why the traffic was cancelled.

**Test.** `TestDemoNamesTheNodeThatCrashedUnderTraffic`.
