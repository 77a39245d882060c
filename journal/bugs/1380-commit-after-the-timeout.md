# 1380. TypeScript's `update` sent its commit after its timeout

**Found by** the tester of the TypeScript and Go clients.

**How it showed.** A function outlasted the timeout. The call failed with `outcome_unknown`, and had mostly applied.

**Cause.** The transport looked at the signal before it sent, but not at the time. Scans and `now` inside an `update` began deadlines of their own. Go sent a commit too, if its context's timer was late.

**Fix.** Nothing is sent once the time is up, and all of an `update` has one deadline. No thin client begins a retry in the last 50 ms, where it could only hide the real cause.

**Tests.** The scene `lateFunction` of `TestRules`, `TestNoCommitIsSentAfterTheDeadline` and `misuse.test.ts`.
