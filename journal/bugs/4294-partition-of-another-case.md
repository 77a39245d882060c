# 4294: A partition column was dropped beside a name in another case

**Found** by an independent tester. A file had the column `Date`, and its folder the column `date`. The rows had no `date`.

**Cause.** Folders were matched to columns whatever their case.

**Fix.** Only a column of exactly that name replaces a folder's.

**Test.** `TestFoldersThatNameAColumnAddIt`. `TestRandomTablesOfRealWritersImportAsThoseReadThem` has the real writers make such files.

**Cost.** A folder that repeats a stored column in another case adds a second field.
