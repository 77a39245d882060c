# 217. Cancelled gRPC calls kept their answers' room

**How it showed.** Found by an independent trial. One connection gave up some gets of 1 MB, and went on with small ones. After 80 s its node served no large value to any gRPC or HTTP caller.
Small answers leaked into the count of [bug 169](169-small-unread-answers.md), which then ended a connection that had read everything.

**Cause.** gRPC drops, without freeing it, an answer that is queued just after its call was cancelled. The room was given back only when the buffer was freed or the connection closed.

**Fix.** The collector now reports a buffer that nobody freed, and its room goes back at the connection's next call or message. A leak takes many cancelled calls, whose garbage runs the collector often.

**Not taken.** Freeing the room when the call is cancelled would let a caller that reads nothing keep answers uncounted.

**Cost.** One cleanup is registered for each gRPC answer. That was not timed.

**Test.** `TestAnswerThatGRPCDropsIsFreedWhileItsConnectionLasts`.
