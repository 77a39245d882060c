# 1422. `--delete-if deleted=X` stored rows that were marked `true`

**Found by** the tester of files.

**How it showed.** A file had both `WAHR` and `TRUE`. With the advised `--delete-if deleted=WAHR`, the rows marked `TRUE` stayed live, with an empty value.

**Cause.** A condition on `deleted` turned off every other reading of that column.

**Fix.** A plain "true" beside the condition is refused. An unknown word counts as "no" only if all records that stay have that same word.

**What failed.** At first such a mark deleted. A tester then gave `--delete-if deleted=2` for a file in which 1 means no, and every row was deleted.

**Test.** `TestConditionOnDeletedHidesNoOtherMark`.

**Cost.** A file that has both blanks and `FALSCH` is refused.
