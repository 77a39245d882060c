# 2003. A test's certificate lapsed before its first calls

**Found by** a loop of CI's tests, once, at a load of about 190 on 32 cores.

**How it showed.** A first handshake of `TestLapsedCertificateLosesItsOpenConnections` failed because the certificate had expired.

**Cause.** By reading: the certificate lives for 5 s, and the starved test took that long to connect. The refusal was right.

**Fix.** The test runs on [simulated time](../decisions/simulated-tests.md), with the same lifetimes and assertions.
