# 107. A TypeScript `update` could fail with an error that rested on old rows

**How it showed.** If the function threw and the check of its reads got no answer, its error was thrown as if they were current. So it was if they had changed and time was up. An independent review of the clients found it in the code, and the test then showed it.

**Cause.** Any failure of the check but a conflict counted as a pass.

**Fix.** The first case fails with `unavailable`, and the second with `conflict`.

**Test.** "a function's error leaves update only once its reads are known to be current", in `retry.test.ts`.

**Cost.** During an outage a caller gets `unavailable` in place of its own error.
