# 1545. Python and Java refused a small transaction that rewrote one key often

**Found by** a tester of the clients and the APIs.

**How it showed.** 600 puts of 100 KB to one key were over the limit of 16 MiB.

**Cause.** The unsent writes included those that later ones had replaced.

**Fix.** A put or a delete drops its key's earlier unsent writes.

**Tests.** The scene `rewrittenKey` of `TestScenes`.
