# 1765. The file of a failed feed or scan was imported as if it were whole

**Found by** a tester of the clients and connectors.

**How it showed.** With the manual's two lines for a copy, the original lost its majority during `changes`. The import took the file, and the copy had 6,242 of one commit's 300,000 rows.

**Cause.** The recipe ignored the first exit code, and the file ended with a whole line. `scan` and `backup diff` left such files too.

**Fix.** When one of these fails after it has written rows to a file, it adds a line that an import refuses: an error in JSON, and one with a NUL byte in CSV. A file that cannot grow gets a NUL as its last byte. The recipe heeds the exit code.

**What failed.** The first mark in CSV was a record with no key. A tester imported it as a row, with a key template. Another found that a file opened with `>>` cannot be overwritten, so its last byte is now cut off first.

**Not chosen.** Refusing versions that no `resolved` line follows. They look like the output of `backup diff`, and like a user's own rows with a timestamp. Marking a pipe too, whose reader may take any line for a row. A pipe, or a command that is killed, is [bug 2108](2108-pipe-whose-producer-died.md).

**Test.** `TestFileOfAFailedExportIsNotImported`.

**Cost.** A program that salvages such a file must drop its last line.
