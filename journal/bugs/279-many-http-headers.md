# 279. Requests of many empty headers ended a node

**How it showed.** Found by an independent trial. About 1,700 callers with the `read` role each sent 4,000 empty headers, and stalled in their bodies. A node capped at 1 GiB died in 12 s, in 3 runs of 3.

**Cause.** Headers were bounded by their bytes, and each takes far more than its bytes once parsed.

**Fix.** A request may have 200. The connection counts lines above TLS, since a handler never sees a caller that stalls amid its headers. The same scene then left the node alive at 129 MB.

**Cost.** More get 431, and lose their connection. A failed handshake is no longer in the debug log.

**Test.** `TestRequestOfManyHeadersIsRefusedBeforeItEnds`.
