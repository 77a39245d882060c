# 1312. A run committed although one of its calls had failed

**Found by** the tester of the Python and Java clients, and the tester of the TypeScript and Go clients.

**How it showed.** A function caught the error of a `put` whose text ended in half a character. The header committed without its line. Go did the same after a failed read.

**Cause.** Each client noted only some failures: those after its arguments were converted, those of writes, or none.

**Fix.** One function in each client goes around the whole of every call, and notes the first failure. Every later call fails with it, and so does the commit.

**Tests.** `TestRunCannotCommitAfterAFailedRead`, and the scene `caughtFailure` of `TestRules`.

**Cost.** A program that repeats a failed read within one transaction must begin a new one.
