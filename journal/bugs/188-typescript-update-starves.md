# 188. A TypeScript `update` starved on a busy key

**How it showed.** An independent trial ran an `update` with 50 ms of work beside 90 writes a second to its key. It failed after 30 s and 150 runs, where Go's commits in its second.

**Cause.** HTTP and gRPC offered no locks, so every run was optimistic.

**Fix.** `Lock` and `/v1/lock` take the holders' own locks for an owner that the caller names, and a commit may name it too. The gateway still keeps nothing between calls, and nothing changes between nodes.
`update` follows Go's rules: its second run locks what the first wrote, later ones all that they get or scan, and long ones renew. The trial's case commits in its second run.

- A lock is a call of its own, not a field of a read. So it needs the `write` role, and a run whose lock fails, as at an older node, just reads on in its snapshot.
- A holder may refuse a commit that has a claim on a guess, because of a write that is not durable yet. A caller that resends takes `conflict` as final for every copy, so the gateway repeats such a commit without its claim before it reports one. This was found by reading, and no test forces it.

**Test.** `contention.test.ts`, `TestPlainStubWithLocksGetsThroughBesideAWriter`, `TestLockMovesASnapshotOnlyWhereItsReadsHold`.

**Cost.** One more call in the API. After a conflict, a locked read takes one or two more requests, and other writers wait for the run. Callers that increment one key, in single runs of 4 s on an overloaded machine:

| Callers | Commits a second, before and after | Slowest call, before and after |
|---|---|---|
| 1 | 75, 79 | 86 ms, 75 ms |
| 8 | 64, 41 | 1.4 s, 0.4 s |
| 64 | 17, 35 | 5.6 s, 2.7 s |
