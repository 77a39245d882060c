# 2300. A standby of a copy of the backup fenced nobody

**How it showed.** A standby followed a copy of the backup's files, as a replicated bucket gives. Beside a live primary, `standby promote` printed "the old primary is fenced", and both clusters then took writes.

**Cause.** The question and the fence lay in the copy, where the primary does not look. Its silence passed for its death.

**Fix.** A link names the URL at which its cluster looks. A standby that follows another URL asks the primary once while it follows, and takes over only if that was answered there. Otherwise it needs `--unfenced`.

Comparing URLs alone would refuse two names of one server for good. An answer alone would refuse a standby that is started after the primary's loss.
A copy under the very same URL, as where one name leads each site to its own server, is still not told from the original.

**Tests.** `TestStandbyOfACopyCannotFenceThePrimary`, `TestStandbyFencesThroughAnotherNameOfTheStorage`.
