# 89. `import run -` opened its input anew

**How it showed.** Lines that a script had already taken were imported. A socket failed. A named pipe with no writer outlasted `--timeout` and SIGTERM. Found by review.

**Cause.** It opened `/dev/stdin`, and waited for a call that no context can end.

**Fix.** Package `input` reads standard input where it stands, and leaves opening and reading to a goroutine that nobody waits for. A pipe that is named twice is refused.

**Test.** `TestStandardInputIsReadFromWhereItStands`, `TestNamedPipeWithNoWriterEndsWithTheContext`, `TestInputThatNeverEndsObeysTheTimeout`.

**Cost.** One more copy of the bytes. In a Go program, a goroutine stays until the pipe has a writer.
