# 191. A TypeScript scan could change its snapshot behind a proxy

**How it showed.** By reading, after an independent trial saw one scan end short. Behind a proxy that passed on only the header `Waybill-Cluster`, a scan that was cut went on at another timestamp. A feed since `-5m` went on from a later time.

**Cause.** A missing `Waybill-Read-Timestamp` or `Waybill-Since` was passed over in silence.

**Fix.** Such a scan fixes a timestamp with another request, and starts again before it gives a row. Such a feed fails if it is cut before its first resolved time.

The short scan was not this bug, and no cause was found in the client: a stream that ends or breaks at any byte is resumed. The trial's proxy could leave out the middle of an answer and pass on its end. The stream has no count or checksum that would show that.

**Test.** The last three in `retry.test.ts`.

**Cost.** Two more requests for a scan behind such a proxy.
