# Bug 1423: an import from a URL committed a mix of two versions of its file

**Seen as** rows of two files in one import, when an object was replaced and put back while it was read. Found by the tester of jobs.

**Cause.** Only a listing before and one after were compared. Each piece's ETag was dropped.

**Fix.** Each piece must bear the listed ETag or, if the listing has none, that of the first piece. Comparing works on servers that ignore `If-Match` too. A server that sends no ETag at all leaves only the size to go by.

**Cost.** None.

**Test.** `TestPieceOfAnotherVersionFailsTheImport`.
