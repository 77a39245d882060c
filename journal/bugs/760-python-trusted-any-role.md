# 760. The Python client took any server with the right host name for a node

**How it showed.** By reading. A blob server's certificate that named a node's host passed for that node's, and a node's certificate without `--hosts` was refused.

**Cause.** gRPC for Python checks a host name, and shows its caller nothing of the certificate.

**Fix.** Python's own `ssl` makes the connection, and gRPC reaches that by a private Unix socket. A look at the certificate on a second connection was rejected, since another server could answer the first.
So was a host name that only nodes' certificates have, since those of earlier releases and other tools lack it.

**Cost.** With TLS, a thread for each node, and every message passes through it. It needs Unix sockets.
On two cores of a shared machine, in three runs each way, the client's median CPU for a get rose from 631 to 955 µs with one caller, from 131 to 155 with 64, and from 4.9 to 6.3 ms for 1 MiB.

**Test.** `TestServerNeedsTheUnrevokedCertificateOfANode`.
