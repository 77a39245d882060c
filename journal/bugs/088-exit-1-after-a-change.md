# 88. Commands took effect and exited 1

**How it showed.** With output on a full disk, nine commands took effect and gave the code for "nothing was applied". Found by review.

**Cause.** Each command had to remember to wrap its printing.

**Fix.** Standard output marks its own errors, and one place turns them into exit 4 for every command that is not a listed read or a preview. Three siblings got the
same code: an `init` that is interrupted, a `range split` of several keys that fails, and an `import commit` whose counts cannot be read.

**Test.** `TestChangeThatCannotBePrintedIsNotReportedAsFailed`.

**Cost.** An `init` that no node answers exits 4, not 1.
