# Bug 1504: during an upgrade, an unchanged file was said to have changed

**Seen as** `refused` from an import whose node was upgraded while it ingested. Nothing was lost. Found by the tester of the fix for [bug 1307](1307-rerun-read-changed-file.md), which caused it.

**Cause.** A node of `c0f6c2cb` saves a checksum of zero for streamed rows, and its heir held the real one against that.

**Fix.** Rows that cannot be compared are not asked for again. The import fails with `unavailable`, and says to run it again.

**Cost.** That import is not carried through the upgrade.

**Test.** `TestInputThatCannotBeComparedIsNotAskedForAgain`.
