# 1834. `purge schedule remove` exited 0 for a mistyped span

**Found by** the tester of bulk changes.

**How it showed.** A script that left the slash out of a prefix was told that it was done, and the real schedule went on deleting rows.

**Cause.** Only the output told the two cases apart.

**Fix.** The command exits 3, with `not_found`. The Go call still returns false.
`backup schedule remove` still exits 0 with `removed: false`, which its test requires.

**Cost.** A script that repeats the command must accept that code.

**Test.** `TestRemovingTheScheduleOfAMistypedSpanFails`.
