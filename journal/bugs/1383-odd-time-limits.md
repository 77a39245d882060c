# 1383. A time limit of `Infinity`, or one given as text, acted as 1 ms

**Found by** the tester of the TypeScript and Go clients.

**How it showed.** A TypeScript write failed at once in a healthy cluster, often as `outcome_unknown`.

**Cause.** The options were not checked, and `setTimeout` takes anything over 2^31 for 1.

**Fix.** TypeScript and Python refuse what is no number above zero, and cap each timer.

**Tests.** `misuse.test.ts`.
