# 295. An expired certificate went on writing over its open connection

**How it showed.** Found by an independent trial. A certificate that was valid for 6 s wrote for the 19 s that it was watched. So did one whose authority had been replaced.

**Cause.** Certificates were checked only at the handshake.

**Fix.** One function, `Certs.trust`, judges the other end's certificate at the handshake and then every second, at both ends. Revocation belongs there.
A server's TLS settings refuse a connection that cannot be watched, so a new listener cannot forget it. A verdict is kept until the chain ends or `ca.crt` changes, so a check verifies no signature.
`ca.crt` is now read apart from the own pair: a half-replaced pair had kept the old authorities in force.

Closing alone would fail the calls of those who have renewed. So a connection is first retired, by `GOAWAY` or `Connection: close`, and closed 2.5 s later. Streams of frames need no notice, since routers and peers send again.
gRPC has no way to drain one connection. `MaxConnectionAge` would turn over all of them all the time, and knows nothing of a replaced authority. So the frame is written below gRPC, between two of its own.

**Cost.** A timer a second for each TLS connection. One gRPC or HTTP call that outlasts its connection's certificate is cut.

**Tests.** `TestLapsedCertificateLosesItsOpenConnections`, `TestRenewedCertificatesFailNoRequest`, `TestCallerIsSentAwayOnlyBetweenFrames`.
