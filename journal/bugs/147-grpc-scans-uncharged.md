# 147. Plain gRPC scans of large rows ended a node

**How it showed.** 1,000 callers that each scanned one row of 1 MiB ended a node under 1 GiB in 4 s. With no cap, 4,000 unread scans took 5 GiB. Found by an independent trial of the clients.

**Cause.** gRPC's send only queues a message. Scans and feeds took that for delivery, and gave back their room. The fix of [bug 50](050-uncharged-answers.md) had seen this for gets alone.

**Fix.** A stream's send returns once gRPC has let go of the message, so the rules for slow callers apply as over HTTP. One that must give way loses its connection. At first that held only for a large message, and a second trial ended a node in 110 s with leaked scans of smaller ones.

**Test.** `TestUnreadGRPCScansOfALargeValueStayWithinTheCap`, `TestUnreadGRPCScanThatGivesWayLosesItsConnection`.

**Cost.** A gRPC scan has one message on its way to the socket at a time. That was not timed.
