# 1430. `changes --csv` left out each version's author

**Found by** the tester of feeds.

**How it showed.** JSON had the author, and CSV had no such column.

**Cause.** Each list names its columns by hand, and the writer dropped a field that had none.

**Fix.** The column is added at the end. A field with no column is now an error, in every list.

**Test.** `TestCSVOfChangesNamesTheirAuthors`.

**Cost.** None.
