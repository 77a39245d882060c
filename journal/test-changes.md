# Changes to the checks, and their review

When a fault test fails, the system gets fixed. The test's limits, timing, workload and seed stay. A test that is
itself wrong is replaced with one as strict, and someone who did not write the change checks it.

This is that check, for every change to `test/sim`, `test/faults`, `test/load`, `test/history` and
`internal/workload` since their first commits, and for changed checks of leases and commits elsewhere.

| Change | Verdict |
|---|---|
| A repeat of a named transaction could answer `outcome_unknown` if history was short (b2e6e6e, 17dfe7f) | **Rejected.** P4 held, but a repeat must return the first outcome, so the test was right. The results are now stored with the outcome, and the excuse is gone (16f770a) |
| A node with an old disk need not rejoin if it held no replica (0017977) | The old check was wrong: P9 rests on a peer's memory, and such a node has lost nothing. The replacement was too loose: it read only the disk at the crash, and so also excused an old disk that brings back replicas which had moved away. It now reads both disks; seeds 1 to 200, and the three that failed the old check, pass |
| With a short history, old versions may be gone and past times not covered (5c8b705) | Right for that new mode; runs with the default history are unchanged. Every answer is still compared exactly, and a chain must still cover its times. It accepts any missing old version, so these runs do not show that the whole `history` setting is kept |
| Late writes are narrowed in the linearizability search (5d81d7b) | At least as strict: each interval can only shrink |
| Corruption spares the `scratch` directory (8516686) | Right: a store empties it when it opens, so damage there tested nothing |
| A simulated node told to stop on a full disk may report that it is full (before d0e02c4) | Right: it excuses that one error, and only during a stop that the test ordered |
| The rate search goes on past slow low rates (18c3efd) | The 10 ms and 50 ms limits and all checks of answers are unchanged |
| The load generator holds up to 2 GiB of unused heap (5d6e5a6, f98f699, 88b08d2) | No check changes. It does hide collections that an ordinary Go client would have: at 160,000 requests/s its author measured a read p99 of 3 ms with it, and 80 ms without |
| A node must rejoin if either its old disk or its disk at the crash holds a replica (327ff19) | The rule is right, and stricter than 0017977's. **It lost one check:** when the new disk was empty, the disk at the crash was no longer read, and that read also fails a run for an unreadable store, stray rows or a rejoin without cause. 59e21d3 reads it in every case |
| The linearizability search keeps writes in the order of their timestamps, and fails after a minute on one key (a7e5e71) | Right, and at least as strict. An order that it accepts fits every call's real times and results, so a wrong timestamp can fail a history but never pass one. Values are unique, so that order also fits the narrowed intervals of 5d81d7b, which this replaces. Late writes that nobody read are no longer left out |
| The rules simulation repeats a release (d0e02c4) | Right, and as strict. A real replica repeats it too, and no check changed. A model that ignores releases, or ends one term too many, still fails. The model lacks the rule that a candidate's request also frees its followers; a store test has that |
| The merge case of `TestNoWriteBeneathPredecessorsRead` retries a merge that was given up (544a2ae) | Right. The case came with its retry, and replaced nothing. It still fails if the merge's entry leaves out the right range's summary. A merge that never ends shows as a timeout |
| The planted bug for L10 removes two guards (82299f0) | **Weaker.** No test was aimed at either guard alone, so one could have been lost unnoticed. Each now has its own case and its own planted bug (bc7ad28) |
| The ledger runs on several clients (a62b6a0) | As strict. One client makes all requests for a shipment and holds its whole record, and the clients' audits tile the span; a test plants a lost and a stray row everywhere. The watchdog's key only shows that the cluster answers |
| A call under a caller's own ID is barred after doubt, where it was resent (898594e) | Right: the old test demanded the hang. The new ones are stricter, since the late copy must be refused and the ID stay usable. Neither they nor the old one tried a conflict, which 38caba2 adds |
| An idle store's support ends one tick after its last answer says (1e86484) | Right: the answer to the last request was still waiting. The check that matters, that the grant ends first, is unchanged |
| Sort files may outlast an import (957f042) | Looser in time alone, and of necessity: piles are now swept once a second. They must still all go |
| A short history must be kept whole (c1ebeed) | Stricter: it excuses a subset of what 5c8b705 did, and closes the gap noted there. Handoffs and splits are straddled as often as before. Two new faults change what each seed does |
| A range whose other voter lags by 6 s was given five minutes to elect, not three (45cd121) | **Looser, and undone** (be87f1e): every range must again be held at three minutes. That passed 200 runs of 200 |
| The rest | They add faults, traffic or checks, or change none. The 3 s limit on a failover has not moved |
