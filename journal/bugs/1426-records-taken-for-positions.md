# 1426. Records with no key vanished if they had a field `cursor` or `done`

**Found by** the tester of imports.

**How it showed.** A file of records that each had a `cursor`, imported without `--key`, gave no row and exit code 0.

**Cause.** Any record with such a field and no key or value was taken for a feed's position.

**Fix.** A position has nothing but `cursor`, `resolved` and `done`.

**Test.** `TestRecordWithNoKeyIsNotTakenForAFeedsPosition`.

**Cost.** None.
