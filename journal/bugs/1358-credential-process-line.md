# Bug 1358: ordinary forms of `credential_process` were refused

**Seen as** errors for a program with no argument, and for a quoted path. Found by the tester of jobs.

**Cause.** minio-go splits the line at spaces, and wants two words.

**Fix.** Waybill [runs the program itself](1351-hung-credential-process.md), and splits the line by a shell's rules for quotes.

**Cost.** One small dependency.

**Test.** `TestCredentialProcessMayBeQuotedOrHaveNoArgument`.
