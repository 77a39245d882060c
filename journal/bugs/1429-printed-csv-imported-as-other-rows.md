# 1429. The output of `scan --csv` could import as other rows

**Found by** the tester of files.

**How it showed.** With `--quoting on`, which an error had advised, `007` was stored as `'007`. With no flag, CRLF came back as LF.

**Cause.** `--quoting` also turned off the check for marks, and CRLF had no mark.

**Fix.** Marks have their own flag, `--keep-marks`. Text with CRLF is printed as base64, and text that is all spaces gets an apostrophe, since a record of blank cells is skipped.

**Test.** The seeded `TestPrintedCSVImportsAsTheSameRowOrIsRefused`.

**Cost.** A script that used `--quoting on` to store such cells needs the new flag.
