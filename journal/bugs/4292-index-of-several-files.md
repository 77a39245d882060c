# 4292: pandas' index was dropped from a frame in several files

**Found** by an independent tester. A frame with consecutive order numbers as its index was written in partitions, or appended to by fastparquet. The rows had no order number.

**Cause.** pandas keeps only such an index's bounds. The reader passed over a range whose length was not the file's.

**Fix.** A file that fastparquet appended to counts on, as fastparquet does. A file that has only a part of the frame is refused, with the way on. Nothing says which rows it has: pandas numbers them in the order of the files, which is wrong once partitions have reordered them.

**Test.** `TestAnIndexThatAFileHasOnlyAPartOfIsRefused`.

**Cost.** A file that was filtered and kept such a note is refused too. An import without `--key` does not need the index, and is not refused.
