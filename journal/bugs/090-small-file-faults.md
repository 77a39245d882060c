# 90. Small faults of files, and of `--csv`

**How it showed.** A `.gz` of no bytes committed no rows. A repeated JSON field went by its last value. Files of pzstd were refused. `--csv` left long decimals
for a spreadsheet to round, and importing its output stored the apostrophes. Found by review.

**Cause.** Compression went by content alone, and the other cases had no rule.

**Fix.** The first two are refused, and a skippable zstd frame is recognised. One function makes a cell for a spreadsheet, and the importer refuses what
it would have made. It also writes a formula after a semicolon or a tab in base64, which is a part of bug 55.

**Test.** `TestCompressedFileOfNoBytesIsCutOff`, `TestOutputForSpreadsheetsIsNotImportedWithItsMarks`, the tests of bug 82, and those in `cli/csv_test.go`.
No spreadsheet was run.

**Cost.** A file whose values really are `'007` needs `--quoting on`.
