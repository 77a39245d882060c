# 1371. Followers hung on connections that went dead without a reset

**Found by** the tester of the Python and Java clients.

**How it showed.** After proxies had stopped passing on the open connections, a Python or Java follower got nothing more, and opened no new connection.

**Cause.** Only a call that timed out looked at the time of the last beat.

**Fix.** A timer closes any stream that has been silent for the node timeout. A beat names the last call that was read, so a connection that is dead in one direction counts as silent too.

**Tests.** The scenes `deadConnections` and `deafNodes` of `TestRules`.
