# 15. A completely full disk was a crash loop at an abort

**How it showed.** Found by review. Clearing an import needs a flush. On a full disk that failed, which ended the node, and again at each start. Merges,
removals, snapshots and the expiry of outcomes had the same fault. Only ingests waited.

**Fix.** The waiting has moved into the tree, where a running node's flushes, replacements and ingests now outlast any failure to write. Only there is it known whether a replacement that failed
has been made already, in which case making it again would empty its span.

**Tests.** `TestEveryKindOfBulkWorkWaitsForRoom`, `TestPatientReplacementIsMadeOnce`. The review's three nodes on full file systems served reads and deletes, and none exited.
