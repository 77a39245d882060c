# Bug 1303: a revert undid half of a transaction

**Seen as** a total of accounts that changed at a revert, with no fault: transfers that committed during it lost their debits and kept their credits. Found by the tester of imports.

**Cause.** The revert compared two scans outside any transaction, and then wrote the differences blindly.

**Fix.** A small revert compares inside its transaction, so the span is one of its reads. Its later runs lock the span, as those of any transaction that keeps losing do.
A large one is a job that the nodes run themselves. It closes the span to writers as a replacement does, waits for the transactions that were prepared before, asks every range for its time, and only then compares.

**Not built.** Replacing the span with all its old rows needs no new protocol, but rewrites the rows that never changed. Checking afterwards that nothing was written would fail every large revert under load.

**Cost.** The span refuses writes during a large revert. That needs cluster version 6, since an earlier owner would take the job for an import of no rows. A small one may read its span many times, and yields after a minute and twelve runs.
At first it yielded after twelve runs alone, which a recorded run under load used up in 1.7 s.

**Tests.** `TestSmallRevertOutlastsACrowdOfWriters`. `TestSmallRevertIsSerializable` and `TestLargeRevertIsSerializable`, beside counters, imports and purges. The recorded workload's `revert-under-writes` fails the simulator's usual seeds without the fix;
its earlier reverts had their keys to themselves.
