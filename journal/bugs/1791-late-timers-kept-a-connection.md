# 1791. A lapsed certificate kept its connection while timers were late

**Found by** `TestLapsedCertificateLosesItsOpenConnections` on a starved machine ([1602](1602-tests-on-a-starved-machine.md)). A caller that had dropped an authority still reached the blob server after the promised 5 s.

**Cause.** Two timers in a row closed the connection, with a second to spare. In a process that was paused or short of CPU, a call could run before them, and the grace began only when the first one ran.

**Fix.** A connection that has not been found good for 3.5 s is checked in its next read or write, and closed there if it has lapsed.

**Tried.** Closing it within the read itself hung for good, since a reactor holds the connection's lock there.

**Test.** `TestConnectionWhoseCheckIsLateIsJudgedBeforeItsUse`.

**Cost.** A reading of the clock for each read and write under TLS.
