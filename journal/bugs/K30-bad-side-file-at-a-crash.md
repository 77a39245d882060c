# K30. A crash beside a bad block in an import's latest tables cost the node's store

**Found by** a reading of [bug 461](461-side-files-needed-long-after-an-import.md), which left it as a limit.

**How it showed.** The node set its store aside, and was rebuilt from the others. It did not exit, and no write was lost.

**Cause.** The start needed an entry that it could not read, and Raft has no way around one that is still to apply.

**Fix.** Since [bug 1722](1722-restart-reads-a-whole-backlog.md), the replica reads its tables itself. The frame still has the entry's index, term and type, which is all that a vote needs.
So the store starts, and that replica counts as damaged: it keeps its log and its votes, stands for election last, and takes a copy. No acknowledgement is taken back.

**Cost.** The log cannot be cut until the copy has come. After two minutes without one, the node gives up its store once that is safe.

**Left.** For a bad frame or manifest no fix is possible, since nobody can tell whose votes and entries it had.

**Tests.** `TestABadSideFileCostsNoStoreAtACrashAsItsImportEnds`, `TestRangeGoesOnWithoutAnEntryWhoseOnlySideFileIsBad`, `TestBadSideFileCostsTheStoreOnlyIfNoCopyComes`.
