# 1767. An `update` whose time ran out between two runs failed with `conflict`

**Found by** a tester of the clients.

**How it showed.** In Go and TypeScript, on a busy key. The rules say `unavailable`. Nothing was applied.

**Cause.** Both gave the last run's error.

**Fix.** The code is `unavailable`. In Go, `errors.Is` still finds `ErrConflict` too.

**Tests.** `TestGosHabits`, and one in `misuse.test.ts`.

**Cost.** A TypeScript program that looked for `conflict` from `update` must look for `unavailable`.
