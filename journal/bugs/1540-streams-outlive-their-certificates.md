# 1540. Python and Java kept their streams until a renewed certificate had ended

**Found by** a tester of the clients' certificates and feeds.

**How it showed.** A transaction was cut when the old certificate ended, long after its renewal. Once the nodes had a new authority, no Java feed could start.

**Cause.** A stream is one gRPC call, so `GOAWAY` never moved it. Java made a feed's socket with the files from the start of its stream.

**Fix.** A beat says that its connection is retired. The client then opens another, with the present files, and closes the old one once it is idle.

**Tests.** `TestRenewedCertificateCutsNoTransaction`.
