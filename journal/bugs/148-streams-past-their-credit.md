# 148. Raw frames that ignored their credit ended a node

**How it showed.** The role `read` ended a node under 1 GiB in four ways: many streams of valid gets, forwarded gets of a large value, frames of empty requests, and silence after one large frame. Found by an independent trial of the clients, as the rest of [bug 49](049-frames-of-a-reader.md).

**Cause.** Unanswered requests were bounded for each stream, and streams not at all. A forwarded read had a goroutine and an answer outside any bound. An empty request counted as an eighth of a row. A large frame was kept until the next one came.

**Fix.** The bound on unanswered requests is the node's, and a stream that brings many past it is ended. Forwarded reads take places, and none is passed on for a congested stream. A frame with more requests than its bytes could hold is garbled. A frame is let go before the wait for the next. Not reading such a stream was weighed: its commits would have waited behind calls that wait for their locks.

**Test.** `TestStreamsThatIgnoreTheirCreditStayWithinTheCap`, `TestSilentStreamsKeepNoLargeFrames`. The trial's four scripts pass.

**Cost.** A node passes on 128 reads at a time by default. A Go client that meets the bound sends its requests again on a new stream.
