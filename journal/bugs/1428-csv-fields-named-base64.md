# 1428. `scan --fields --csv` misplaced fields whose names end in `_base64`

**Found by** the tester of files.

**How it showed.** With `--fields label,label_base64`, the column `label` had the other field's text, and that one's column was empty.

**Cause.** The writer took the suffix off every name, also off the user's own.

**Fix.** It does so only for bytes, which is where JSON adds it. `--fields key_base64` is refused. A long number with a fraction gets its apostrophe too.

**Test.** `TestCSVHasEachOfAValuesFieldsUnderItsOwnName`.

**Cost.** None.
