# Bug 34: `recover apply` failed on an import's table in the log

**Seen as** `s2: corrupt input`, after a power cut soon after an import, or when the majority was lost during one. Found by review.

**Cause.** A block of 256 KiB or more is in the log as a table. The replay of a stopped store knew only packed blocks.

**Fix.** It ingests the table. That costs nothing.

**Test.** `TestSurvivorWithAnImportedTableInItsLogIsRescued`.
