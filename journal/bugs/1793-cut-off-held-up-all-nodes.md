# 1793. When CPU was short, cutting one node off held up new connections to all

**Found by** `TestCutOffNodeIsLeft`. With three copies on one busy core, 3 of 6 runs failed: a client got no answer for a minute, and in two runs `status` reached no node.

**Cause.** The fault was in the proxies of a local cluster, which the workload uses too. To tell who had opened a connection, they read the machine's whole table of sockets, and then rested ten times as long.
With 12,000 sockets a reading took up to 1.6 s. Each new connection thus waited for up to 16 s, and its caller gave it up after 3. With each reading made 1.5 s longer on purpose, the test failed in the same way.

**Fix.** They ask the kernel about the one socket, and rest for 250 ms at most. The table is read only if that gives no answer.

**Tests.** `TestCutOffNodeIsLeft` is unchanged, and then passed 6 of 6 such runs. `TestSocketIsFoundByItsPorts` is new.

**Cost.** None.
