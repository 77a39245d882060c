# 4290: Parquet with sparse long columns was refused

**Found** by an independent tester. Each row had one text of 800 KB, in another column. The import said that a record was over its limit, and none was. The last release imported the file.

**Cause.** The reader summed the value that each column had decoded last. A null did not clear it, and a column that takes turns decodes ahead, so values of different rows counted together.

**Fix.** Only the copies of present values are summed. A long value that does not fit a window stays in its page until its row comes.

**Test.** `TestLongValuesOfDifferentRowsDoNotCountTogether`. `TestRandomTablesOfRealWritersImportAsThoseReadThem` has the real writers make such files.

**Cost.** The turn that starts with such a value decodes its page up to it again.
