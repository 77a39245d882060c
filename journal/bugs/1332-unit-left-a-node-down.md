# 1332. The systemd unit left a node down after a crash, SIGPIPE or SIGHUP

**Found by** the tester of jobs.

**How it showed.** The node's real exits were judged by the rules of systemd.service(5). systemd itself was not run, then or for the fix.

**Cause.** The unit excepted exit code 2, for wrong flags, but Go's runtime exits so for a panic or a lack of memory. systemd counts those two signals as clean ends.

**Fix.** The unit excepts no code, and forces a restart after both signals.

**Not chosen.** `GOTRACEBACK=crash`, whose core dumps would hold users' values.

**Test.** `TestSystemdUnitRestartsANodeUnlessItWasToldToEnd`.

**Cost.** A node with wrong flags is started again every 2 s.
