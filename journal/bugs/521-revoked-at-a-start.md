# 521. A revoked certificate worked again for a moment after a node's restart

**How it showed.** A loop sent transactions with a revoked certificate to each of three real nodes. One that was stopped and started committed 52 of them.

**Cause.** The node listened before its store had started, and only the store read the saved revocations. A connection from that moment stayed open until it was judged again, up to a second later.

**Fix.** The node reads the saved list before it listens.

**Test.** `TestStartingNodeRefusesARevokedCertificate` in `test/access`.
