# 1543. The timeout did not bound a page of a Python or Java feed

**Found by** a tester of the clients' certificates and feeds.

**How it showed.** With a timeout of 1 s and paused nodes, `changes` took 5 s.

**Cause.** It waited for the node timeout, whatever time was left.

**Fix.** It waits for the shorter of the two.

**Tests.** The scene `silentFeed` of `TestScenes`.
