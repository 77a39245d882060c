# 1373. A commit was sent again for being slow, and then failed

**Found by** the tester of the Python and Java clients, and the tester of the TypeScript and Go clients.

**How it showed.** Over a link of 0.7 MB/s, a transaction of 12 MB was sent up to three times, and ended as `outcome_unknown`.

**Cause.** As for bug 1372: the time to send a request counted as the node's silence. So did the time to receive a large answer.

**Fix.** The node beats while a request arrives, over HTTP in full duplex. On the stream it cuts a large message into pieces, since gRPC shows nothing of a message until all has come.

**Tests.** The scenes `slowCommit` and `slowAnswer` of `TestRules`.

**Cost.** One more copy of each answer over 512 KiB.
