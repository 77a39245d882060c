# 4026: Imported times did not sort, bounds hid NaNs, and `scan --fields` altered bytes

**Found** by an independent tester. An index gave four times of one second in the order 2, 4, 3, 1. DuckDB's filters missed an export's NaNs. Two names in Latin-1 came out of `--csv` alike.

**Cause.** Times lost their trailing zeros, and `Z` sorts after a digit. A float column's bounds leave NaN out, and DuckDB trusts them. Go's JSON decoder puts U+FFFD for what is not UTF-8, and for half a surrogate pair.

**Fix.** Times always have nine digits. Float columns have no bounds. A field's bytes are kept, and come quoted, as `base64:` or in `NAME_base64`.

**Test.** `TestTimesOfAllUnitsSortAsText`, `TestNoBoundHidesANaN` and `TestScanAltersNoByteOfAField`.

**Cost.** A key made of a time differs from the one that the last release made. Readers skip no row groups by a float column.
