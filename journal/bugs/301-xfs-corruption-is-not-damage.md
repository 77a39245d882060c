# 301. XFS's corruption was not taken for damage

**How it showed.** Found by reading. XFS answers `EUCLEAN` when its record of a file is corrupt. Reads of such a table failed for good, and nothing repaired the store.

**Cause.** Only `EIO`, `EBADMSG` and `ENODATA` counted as damage, and only from reads. A corrupt inode also fails `open` and `stat`.

**Fix.** `EUCLEAN` counts too, and so does any of the four from opening or measuring a table or a state file.

**Test.** `TestAFileSystemsCorruptionIsDamage`.
