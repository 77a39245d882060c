# 169. Small gRPC answers that were never read ended a node

**How it showed.** A reader that gave its answers a window of one byte ended a node under 1 GiB in 15 s, with gets of 16,000 bytes. 240,000 such health checks, which need no certificate, took 679 MiB.
Found by reading, as a sibling of [bug 147](147-grpc-scans-uncharged.md).

**Cause.** A call stopped counting when its handler returned, but gRPC keeps its answer and its state until they are written. Only answers of over 16 KiB from the KV service were watched, and no message of up to 1 KiB.

**Fix.** Every message to a client counts until gRPC lets go of it, with 4 KiB for its call. A connection with 16 MiB of them may start no more calls, and is closed if it goes on trying for 10 s and reads none.
Past 128 MiB on the node, or 512 answers to callers with no role, the oldest loses its connection. The same runs now take 214 and 90 MiB.

**Test.** `TestUnreadSmallGRPCAnswersStayWithinTheCap`, `TestUnreadHealthChecksOfACallerWithNoCertificateGiveWay`, `TestConnectionWithManyUnsentAnswersIsRefusedUntilItReadsOrLosesThem`.

**Cost.** Each gRPC answer takes a lock twice, and a buffer of at least 1 KiB. That was not timed. A caller with some thousands of answers behind a slow link gets `overloaded`.
