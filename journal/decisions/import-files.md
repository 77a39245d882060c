# Stray quotes and joined files

**Problem.** Two inputs were imported wrongly with exit code 0. A tab-separated file had `"Fragile` in one row and `12"` two rows
later, which RFC 4180 reads as one cell, so 4 rows became 2. Two files joined with `cat` had a byte-order mark before the second header, which
then no longer equalled the first and became a row.

| Option for quotes | Stray quotes | Files from Excel or pandas, which quote in TSV too |
|---|---|---|
| No quoting in TSV | Right | Silently keep their quotes, and break at a cell with a line end |
| The library's `LazyQuotes` | Still swallow rows, and an unclosed quote in the last column swallows the rest of the chunk | Right |
| Refuse every cell of several lines | Refused | Refused whenever an address has two lines |
| **Refuse a record whose every line could be a whole row** | Refused, with `--quoting` as the way out | Right, but for a chance match |

Only the last was built. For commas the same test is too eager: `1,"12 High St⏎Leith, Edinburgh"` is a proper two-column record, and also
two whole rows. So commas need three lines and three columns. Two stray quotes in adjacent rows of a comma-separated file, or in one
of two columns, are therefore still read as RFC 4180 says. `TestQuotedFilesAreNeverMisread` checks that a proper writer's output is read
right or refused, never changed.

Chunks were cut where the count of quotes is even, which one inch mark upsets for the rest of the file. Tab-separated text is now cut by
following the quotes that open a cell.

A mark at the start of a line is refused rather than dropped: the file that follows it may have other columns. A repeated header is
now found in any order, case and quoting, since a second file with its columns swapped would be the worse misread.
