# 44. A caller with no certificate ended every node

**How it showed.** One gossip message of 100 MiB ended each node of a TLS cluster. So did large health checks, and watches with large metadata. Five message headers held up every scan. Found by review.

**Cause.** The role was checked in an interceptor, which gRPC runs only after it has read and decoded the request.

**Fix.** The role is checked on the call's headers. Each method outside the KV service has a limit that is applied before reading, and large requests take turns.
Headers, clients' calls, and the connections and calls of callers with no role are bounded. For the last the oldest gives way, since refusing the newest would let idle
strangers keep out the probes, which have no certificate either.

**Test.** `test/guards/stranger_test.go`, on nodes under a cap of 1 GiB.

**Cost.** Requests past the limits in `docs/tasks/secure.md` are refused, as are compressed ones. A flood of strangers can close an honest handshake, which is tried again.
