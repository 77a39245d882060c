# 1832. A large revert that only deleted failed on a full disk

**Found by** the tester of the core.

**How it showed.** A revert of 20,000 new rows failed with `disk_full`, though deletes go on. One small enough to be a transaction passed.

**Cause.** A large revert is an import, and holders refused all its blocks, whatever they had.

**Fix.** A block of deletions alone goes by [their limit](1831-purge-fills-the-disks.md), both where it is fetched and where it is proposed.

**Cost.** None.

**Test.** `TestBulkDeletionsGoOnBesideAFullDisk`.
