# 82. CSV was misread with exit 0

**How it showed.** Six ways: rows above the header were dropped as titles; stray quotes swallowed rows; whole lines became keys under a wrong delimiter; a quoted
`"Weight, kg"` cost every cell its leading spaces; an unnamed column of ten-digit numbers was dropped; a CR in a quoted cell was lost. Found by review.

**Cause.** Each was a guess that went ahead where the file allowed two readings.

**Fix.** A line above the header that would make a row is refused. So are two possible headers, and an unnamed column that does not count up from 0 or 1.
The delimiter is the one that gives the header the most cells, spaces are counted outside quotes only, and only real line ends are converted.
The rule for stray quotes now holds from two lines and one column.

The property test found one more after 200,000 files: a bare CR in the header's own record passed, and took the rows with it. It is refused now.

One case cannot be told apart: between two stray quotes, in a record of two lines or two columns, commas that each have a space after them are
the very bytes of a quoted address, which ordinary files have. It is read as RFC 4180 says. So is a cell with a doubled quote.

**Test.** `TestFilesThatCouldLoseARowOrACellAreRefused`, `TestFilesThatAllowOneReadingKeepEveryCell`, and `TestRandomFilesGiveExactlyTheirRowsOrARefusal`,
which passed once with 400,000 files and runs 3,000 in CI.

**Cost.** Some files that happened to be read rightly now need an edit or `--quoting`, such as a filtered pandas frame with its index.
