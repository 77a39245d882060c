# 189. TypeScript took a refused check of its reads for a pass

**How it showed.** If the function of `update` threw and the check of its reads was refused, as with `permission_denied` or `invalid`, its error was thrown although the rows had changed. An independent review found it in the code, and the test then showed it.

**Cause.** The fix of bug 107 covered only the failures that are retried.

**Fix.** Only success passes. `update` fails with the check's code, and the function's error is its `cause`.

**Test.** "a check of the reads that is refused has not passed", in `retry.test.ts`.

**Cost.** With the `read` role, which can commit no `update`, a function's error now comes as the cause of `permission_denied`.
