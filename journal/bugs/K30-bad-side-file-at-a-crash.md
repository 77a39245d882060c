# K30. A crash beside a bad block in an import's latest tables costs the node's store

**Found by** a reading of [bug 461](461-side-files-needed-long-after-an-import.md), which left it as a limit. **Open.**

**How it shows.** The node sets its store aside, and is rebuilt from the others. It does not exit, and no write is lost.

**Cause.** The start needs an entry that it cannot read, and that the node has acknowledged.

**No fix was tried.** An earlier flush only narrows the time. To drop just that range's entries would take back an acknowledgement, so the replica would have to keep its vote and its last index, and yet ask for a copy.
For a bad frame or manifest no fix is possible, since nobody can tell whose votes and entries it had.

**Test.** `TestABadSideFileCostsNoStoreAtACrashAsItsImportEnds` is expected to fail.
