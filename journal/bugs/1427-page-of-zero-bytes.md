# 1427. A CSV file with a page of zero bytes imported without that page's rows

**Found by** the tester of files.

**How it showed.** With 4,096 zero bytes in a file of 1,000 rows, about 110 were missing, and the import exited 0.

**Cause.** Only the header was checked for NUL bytes.

**Fix.** A NUL byte in any record is refused, and `--csv` prints such text as base64. The same tester saw other leftovers once each: a second or quoted byte-order mark is now dropped from a name, and a name such as `deleted;;`, sqlcmd's line of dashes and psql's `(2 rows)` are refused.

**Not chosen.** Refusing only long runs. A file's last page may hold a single byte.

**Test.** `TestLeftoversOfCrashesAndOtherToolsAreNotStored`.

**Cost.** A value with NUL needs `value_base64` or JSON Lines.
