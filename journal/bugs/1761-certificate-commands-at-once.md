# 1761. Certificate commands that ran at once spoiled each other's files

**Found by** a tester of the fix of bug 1313.

**How it showed.** Parallel runs of `cert revoke` in one directory failed at a rename, or left a list that lacked a serial number. Parallel first runs of `cert create` could each make an authority.

**Cause.** Each read a file, and replaced it through the same temporary name, with no lock.

**Fix.** Both commands lock the directory. Where that cannot be done, as on Windows, they go on without.

**Test.** `TestCommandsThatRunAtOnceLoseNoRevocationAndMakeOneAuthority`.

**Cost.** None.
