# 291. An import stored a row that was marked as deleted as a live, empty one

**How it showed.** A program replayed a feed into `ImportRows`, which takes the type that `Changes` yields. The import succeeded, and deleted keys were back.
A file from `changes --csv` did the same, and so did a JSON line with `"deleted":true` and a value.

**Cause.** Imports read keys and values, and ignored all else.

**Fix.** Such a row fails the import with `invalid`, which names its line. Files, local or in blob storage, share that check with Go's rows. Any text in the
field `deleted` but a plain no counts as the mark, since a spreadsheet may have translated it. With `--key` the field is the user's own data, and stays in the value.

Since [imports can delete](../decisions/bulk-changes.md), a plain yes deletes the key, and only other text fails.

**Cost.** A file with the fields `key`, `value` and an unrelated `deleted` must rename the last.

**Test.** `TestMarkedRecordsDeleteTheirKeys`, `TestMarksThatAreNotPlainAreRefused`, `TestReplayingAFeedIntoAnImportBringsNoDeletedKeyBack`.
