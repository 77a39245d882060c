# 87. Rows of `History` shared their key with the next request

**How it showed.** A caller that changed `row.Key` in place got the changed key's versions from the next page on.

**Cause.** Every row had the slice that the requests were made from.

**Fix.** Each row has its own copy, at one allocation a row. Reading the other streams showed two more shared slices, which are now copied too:
the end of a range from `Ranges`, where a broken listing resumes, and the key of a `Change` from `Archive.Diff`, which was also its row's.

**Test.** `TestChangingARowChangesNoOther`, which also covers scans, feeds and `Ranges` without a break.
