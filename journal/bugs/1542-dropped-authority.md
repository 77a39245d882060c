# 1542. The thin clients went on using a server whose authority had left `ca.crt`

**Found by** a tester of the clients' certificates and feeds.

**How it showed.** Python and Java still wrote 15 s later. TypeScript had the same gap.

**Cause.** Each second they looked only at the file `revoked`.

**Fix.** They also check the server's dates and its authority. Python makes a new handshake for that when `ca.crt` changes, since `ssl` verifies a chain in no other way.

**Tests.** `TestServerLosesItsAuthority`.
