# 4296: A malformed Arrow note ended nodes

**Found** by an independent tester. A file of 4 MB, whose note had 200,000 entries with overlapping texts, ended a node of 1 GiB in a dry run.

**Cause.** Each entry's texts were copied into a map, though only two were wanted.

**Fix.** Texts are compared where they lie. The notes of Arrow and Spark also stop listing a field's leaves once they have more than its column.

**Test.** `TestTheOverlappingTextsOfAnArrowNoteAreNotCopied`.

**Cost.** None.
