# 1422. `--delete-if deleted=X` stored rows that were marked `true`

**Found by** the tester of files.

**How it showed.** A file had both `WAHR` and `TRUE`. With the advised `--delete-if deleted=WAHR`, the rows marked `TRUE` stayed live, with an empty value.

**Cause.** A condition on `deleted` turned off every other reading of that column.

**Fix.** A plain "true" beside the condition is refused. So is any word that is not a known "no". The words of European spreadsheets are known.

**What failed.** At first such a mark deleted. A tester then gave `--delete-if deleted=2` for a file in which 1 means no, and every row was deleted.
Next, an unknown word counted as "no" if all records that stayed had it. A file with only `WAHR` and `VRAI` then kept the latter.

**Test.** `TestConditionOnDeletedHidesNoOtherMark`.

**Cost.** A file that says "no" in its own way, such as `active`, needs another name for the column.
