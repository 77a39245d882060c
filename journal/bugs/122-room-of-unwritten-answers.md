# 122. A gRPC caller that exited kept the room of its answers

**How it showed.** After a program exited with large gets in flight, gets of over 16 KiB failed with `overloaded` for two minutes. Found by an independent trial of the fix of bug 50, which caused it.

**Cause.** gRPC does not free the buffers of a connection that ends. The fix left those to the collector, which an idle node seldom runs.

**Fix.** The room is given back when the connection closes. A caller that stays connected and reads nothing now gives way too, by losing its connection.

**Test.** `TestAnswerIsFreedOnceWhenItsConnectionEnds`, and `TestUnreadGRPCAnswersGiveTheirRoomBack`, of which only the caller that stays failed before the fix.

**Cost.** Other calls on such a connection fail with it.
