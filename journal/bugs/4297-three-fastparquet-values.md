# 4297: Three wrong values from fastparquet's files

**Found** by an independent tester. `NaT` in INT96 became a time in 1677, `fixed_text` kept its padding, and a categorical duration became a time of day.

**Cause.** `NaT` was known only in INT64, and padding not at all. Durations were found by the note's type, which for a categorical column is that of its codes.

**Fix.** `NaT` is known in both, trailing zero bytes of fixed texts are cut, and each of fastparquet's times of day is a duration. Its zones hold for INT96 too.

**Test.** `TestFastparquetsValuesAreAsItReadsThem`. `TestRandomTablesOfRealWritersImportAsThoseReadThem` has the real writers make such files.

**Cost.** Such files give other values than before. A categorical duration in seconds or milliseconds has no true unit in the file, and is imported as fastparquet misreads it.
