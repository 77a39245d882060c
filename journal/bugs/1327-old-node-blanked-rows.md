# 1327. In an upgrade, an import with deletions from s3:// blanked live rows

**Found by** the tester of operations.

**How it showed.** With a node of `72cf4eef` as its endpoint, the import exited 0, and a row that was marked `deleted` got an empty value.

**Cause.** That node read the file by its own rules, and the client never saw the rows.

**Fix.** An import of a URL needs protocol 5, by the table of [bug 1331](1331-old-node-half-read-an-order.md). No node of protocol 4 can be in a cluster with this version's nodes, and so none can adopt its jobs.

**Test.** `TestNoOrderGoesToAReleasedNodeThatWouldMisreadIt`.

**Cost.** A cluster of `72cf4eef` is upgraded by way of `c0f6c2cb`, or by a whole stop.
