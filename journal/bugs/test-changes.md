# Changes to the checks, and their review

When a fault test fails, the system gets fixed. The test's limits, timing, workload and seed stay. A test that is
itself wrong is replaced with one as strict, and someone who did not write the change checks it.

This is that check, for every change to `test/sim`, `test/faults`, `test/load`, `test/history` and
`internal/programs/workload` since their first commits, and for changed checks of leases and commits elsewhere. From 83767dd on,
it also covers every assertion that any other test changed or lost.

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
| The stored fixture was made anew when the formats of jobs and of the log rose (65f54bc, 11531eb) | **Not as strict.** Its purpose is that later versions open it, and a format's change is to add a file. No release had been made, so no user has such a store, but the test has not yet shown that a store survives a change of format |
| The workload counts a refused lease move apart, and tries another range (a525b0e) | **Looser** for the count of failed moves. The report shows the refusals, and a move that finds no range still fails |
| The workload no longer names a move's target (09cda3b) | As strict for answers. A counted move now rests on `MoveLease`'s word, which `TestMoveLeaseAlwaysMovesItOrRefuses` checks |
| The workload's purge tries again for a minute (bae642d) | As strict for answers: an unknown outcome is still settled, and the audit is unchanged. **Looser** for errors: it repeats after any that is known, not only a refusal, and no figure counts them |
| A restore's check can take only the imports' band, or only compare (0af8036) | The default is unchanged. A run with either flag proves less, so a figure from one must say so |
| Several clients make one import, and the record is saved after the last scan (dcf327a, 324c5bb) | Stricter: all clients' rows must appear at one timestamp |
| The load generator keeps its goroutines longer, and may collect as usual (9c35dcf, 46c91ce) | No check changes. Latency still counts from when a request was due |
| A timed failover probes every range, and half are aimed (cecd20f) | Stricter |
| A write that exits 1 with no majority need not say that no node answered (6428613) | As strict: the test now demands that it never shows, which is the promise. The other commands keep the old check |
| The shedding test rests 3 s before its burst, not 2 s (525f0e1) | **Looser** in time: shedding is documented to end after 2 s of calm, and the test would now allow 3 s |
| Two tests of overload became one (44afecc) | As strict: the same 80% of goodput, a tighter bound on waiting calls, and 95% answered in time or refused at once |
| Tests of a hurried pacer and of a contended reply are gone (021e242, a675469) | Right: the first went with its feature. The second gave way to `TestKeyIsHotWhileSeveralWait`, which tests the lock table and not the reply |
| The tests of the README, of expiry, of the backup's pacer and of samples moved (b48380f, 6268968, 759e6be, 957f042) | Each has a successor. The README's was absent until 4ec2c4b. The new test of samples **drops the bound** on their number |
| The rules simulation gives a leader that never served an empty summary (c5ffa90) | Right: the model follows the product, and no check changed |
| An expiry excuses `coverage` and `versions` before its own time (8f674c4) | Right: only `--wide` makes such an expiry, and a test shows that the very next timestamp is not excused |
| Export memory is measured as the live heap (2b3aae3) | A benchmark, with no limit. It reports the old figure too |
| After a lost answer, `not_covered` no longer settles a gRPC transaction (3dae09b) | As strict: the outcome stays unknown until its status is asked, where it was wrongly taken as failed. The check of conditions was split in two there, with the same logic |
| Longer and more varied values, more keys in a flood, and `--bad-clocks` (cda5a92, d4d23bf, cfd850c) | Judged from their author's description, without the diffs: they add load, or apply only to a new mode, so no existing run is looser |
| The workload's own tidying notes the times that it may expire (ced7dd0) | Right: the old check demanded a time that the workload had itself asked to expire. Only times below the expiry's are excused |
| The test of a cut-off holder repeats its scene 20 times (b4b7a52) | Stricter: it had missed its planted bug one time in two |
| A snapshot's test helper has another signature (edcdfee), and two planted bugs fit the source again (ede240a) | As strict: no assertion changed, and both bugs are caught |
| The test of damaged scratch files spares those that are read only once (cc66344) | **Narrower.** Damage to a part's own files fails the import, which P8 allows, but this test no longer meets it. It still demands that some input is read again, and the exact rows |
| The rest | They add faults, traffic or checks, or change none. The 3 s limit on a failover has not moved |

## Since the first release

This covers every line that a test lost or changed from e96c8f4 to ee5b544, read from the diff and not from its authors' notes. Moved
packages, new names and new signatures are left out. "Unlisted" marks a change that its author had not put up for review.

| Change | Verdict |
|---|---|
| A run that read early and was thrown away is left out of `replay`, `cycle` and `linearizable` (7b8d0b3; unlisted) | Right, by the new rule for early reads, and as strict: `early` judges those runs, and six corrupted records test it. Only a first `GetForUpdate` in `Update` is excused. The workload asked for the read timestamp after every other read, which waits, so it could not have seen one of those come early. It now also makes them without asking |
| Two restarted nodes of three wait for `node abandon` (5baed4d) | Right, and stricter: the wait and the node's name are now required, before the old checks |
| A range whose move nobody announced is found within 7 s, not 1 s (fc656e9) | **Looser**, and so is the product. Since df32081 every replica announces it, and 1 s is again required if any does. The 7 s remain for a range that has left every store that the client knows, with all its announcements lost |
| Splits are listed everywhere after 200 ms, not at once; a cut's halves are compared without their generations; a test presplits at the node that imports (fc656e9) | **Looser**, and so is the product: other nodes hear a moment later. On five real nodes under heavy load, a list through another node straight afterwards missed none of 60 splits and one of 60 lease moves. Only lists are affected, never rows |
| The tests of the directory's rows and of the old cache of routes are gone (fc656e9) | Right: they went with their code. The table's tests keep each of the cache's three, and add merges |
| The tests of the client's gates and of when it sheds are gone (8bbb76d; unlisted) | They went with their code. The test of twice the load keeps its limits, and `test/overload` adds real processes. The times after which a client sheds had no successor in that commit |
| A request past the bound waits, where it was refused (8bbb76d; unlisted) | Right, by the rule that the receiver grants credit. As strict: each is sent once, begun work passes new work, and the budget must end empty |
| The transport's test that small messages pass bulk is gone (a5d7314; unlisted) | Right: large entries no longer queue there. `TestOnlyARangesOwnAppendsWaitForItsLargeOnes` has both of its halves |
| A lock passes to the oldest waiter, not the first (7c453ad; unlisted) | Right, and there are more cases. `TestLockOutlastsASlowCommitAcrossRangesButNotALostOne` stays |
| The workload locks keys in transactions of several lists too (unlisted); `backup changes` is one of six queries of a backup; the faults are aimed at hot keys too | More kinds, so each old one has a slightly smaller share. No check changed |
| The feed's record drops deletions of the failover probes' keys (4833fd2) | Right: they are made outside the record. Only deletions with that suffix go, so a row under one would still fail |
| The generator of fixtures is gone, and the fixture's clock is set ten minutes after its making, not an hour (27c3115; unlisted) | Right: the old fixture is unchanged to the byte, and one made by the release is added. With no generator, none can be made anew |
| A released chain is succeeded by a full backup (2ab2035) | As strict: one unbroken window is required, and then the old check of the next link |
| A schedule in a test names its span; a test waits for a job's phase, not its first object; a backup's own check is kept out of a restore's count of reads (2ab2035) | As strict: no assertion changed. A schedule with no span now means all keys, which is a change for users |
| The model of chains draws runs by position, and joins links (66deaad) | Stricter |
| An adopted backup's test first commits under an own ID (c7d1a61) | As strict: it only gives the first export something to store |
| Versions moved to the stream's preface; `init` founds nothing while a listed node is silent (d0146e6, 3564dbf) | As strict for the first, stricter for the second: both errors are now named. A stock gRPC client of an *internal* service must now send a header |
| The fuzz test of states accepts `refused` beside `damaged` | Right: unknown fields are refused on purpose, and any other error still fails |
| The console's test required an old reading during a slow check (287d13a) | Right: it demanded the bug |
| Files with bare carriage returns, or an unnamed column of row numbers, are read, not refused (0c02281) | Right: each has a case that compares its rows with a clean file's, and unnamed text is still refused |
| The test of metrics skips the one that needs TLS (f555888); the blob server's tests name a loopback host; the browser scrolls before a click | As strict: the metric and the check of hosts have tests of their own |
| The ledger's requests each have a goroutine, up to 16,384 a lane, with no spare heap, and write in random order (a1325de; unlisted) | Harder on the product. No check of an answer and no limit changed |
| Five planted bugs' edits fit the source again (unlisted) | None was removed |
| Goodput in a burst of three times the load is judged from its third second, not its first (1e4e873; unlisted) | **Looser**, in a test that is itself new. Clients need 2 s to tell overload from a burst, as they did in the release. Nothing bounds those seconds' goodput |
| A burst of commits across ranges may cost twice as much as the same apart, not four times, and starts together; the suite waits for the old rate after faults (1e4e873 and before) | Stricter |
| The 3 s limit on a failover; the suite's patience, seeds and lengths | Unchanged |

## After the storage engine was replaced

This goes on from ee5b544 in the same way, and covers the changes made in the earlier review.

| Change | Verdict |
|---|---|
| The crash tests flush before they count an ingest, clear or collection as durable (f5748e3) | Right for the engine's new contract, and as strict: every crash must still leave the data of exactly the stored index. No caller relies on more: the log is cut only after a flush, and a freeze, a merge and a snapshot flush by themselves |
| An ingested table is durable at the next flush, not at once (f5748e3) | Right, for the same reason. Storing it twice must still change nothing. Only the tree's model test now has a table ahead of its index |
| A view of a span that is being replaced is whole, not refused (f5748e3) | Stricter: 200 real replacements race with the views, where the old test set a flag |
| Removals share one more flush behind a slow one; the trail of deletions is first forgotten; stray tables are counted by their bytes; the unknown format is the manifest's; corruption aims at `.table` (f5748e3) | As strict. The test of staged files is stricter, since its snapshot used to be too small to make one |
| The fuzz test of stored versions no longer encoded them again (f5748e3) | **Looser, and restored:** the flags, the import and the commit time went unchecked |
| A slow follower could get three quarters of an import of 160 MB, not half of 80 MB (a547299; unlisted) | **Looser, and restored** to half. On two cores the import takes 19 s, which was too close to the link's time, so the small run's link now has half the rate. The follower got 33 MB |
| The tests of recovery from overload scaled their bar by the cluster's capacity at the end (39726bc; unlisted) | **Much looser, and restored.** It was meant to excuse a busier machine. But a cluster that overload had left at a tenth of its rate would have been held to a tenth. The scale now comes from a new cluster, measured while the old one is paused |
| With under four cores, those tests lower the nodes' priority (39726bc) | **Narrower**, and left so: they no longer show that a client which is itself short of CPU recovers, and it does not. [The journal](../decisions/overload.md) has that weakness |
| The route table's longest random history had 500 steps, not 900 (2784a67; unlisted) | **Narrower, and restored** as a rarer draw: 500 steps fill only about half as many pages |
| Under the race detector, the burst of commits is small and its cost is not judged (4903e46; unlisted) | As strict: the run without the detector keeps both |
| The disks in tests of full disks are larger (a547299; unlisted) | Right: a small disk now keeps a fixed reserve, which has a test of its own. Each job must still be refused, and give its room back |
| A refused `init` may give either of two messages (c3c9b8f; unlisted) | As strict: it must be `refused`, and name the cluster |
| The fixtures' test sees an empty span by its fingerprint; a job's age comes from its context (3e54188); the test of percentiles moved with its code | As strict |
| The workload reads on after early reads, and draws its reads with a switch (9db4138, e223a10, f8c8352) | Stricter: there are more kinds of read, and a run is excused only while it has one. The old kinds keep their shares |
| In the checker's own test, a feed with no `resolved` time is marked as failed (9db4138) | Stricter: a successful one is now a violation, and has its own case |
| The test node joins links above 20, and keeps replaced ones for a minute (9db4138) | Harder on the product. No check changed |
| The write buffer's test has 40,000 entries, not 200,000 (c5eb8f0; unlisted) | **Narrower**, and left so: by the nodes' size, its tree still has three levels, so inner nodes split, but no longer a fourth |
| A calm node has 3 s to give up its threads, not 2 s (9daf597; unlisted) | Right: it now gives up half at a time, on purpose |
| A schedule's other spelling names another region (b7222e3) | As strict: no assertion changed |
| The planted bug for F1 names a new test of the store (3877c53) | Right, and stricter: the bug's edit and the feed's test are unchanged. The feed's test missed it in 20 runs of 20, and the new one caught it in 5 of 5, by its author's count. No test of a whole feed is known to catch it |
| The tests of overload and of bulk work run alone, and not again under the race detector (4c1fbf1) | No limit changed, but **narrower, and not yet restored.** `test/overload` loses the detector only in its clients. The nodes of `test/bulk` are the test's own binary, so they were built for it, whatever `.ci/run` says. That package should run under it again, alone |
| Memory in a burst may grow by 96 MiB and 2 KiB for each transaction served, not by 256 MiB (21863d8) | **Looser** above about 80,000 transactions (287 MiB in one run), with no ceiling, **and restored** to 256 MiB. Growth was 206 to 241 MiB, and about 100 without overload, so the margin is thin. The old bound has failed before; if it does again, the node must use less |

The four restorations above, and the test node's `--page-bytes`, have had no second reader.

## After the last review

- Overload's memory bound was put back to 256 MiB, which runs had come within 15 MiB of. The system was changed instead: the log kept five
  seconds of entries on the heap, and the collector multiplies that by five. With one second, one run grew by 140 MiB.
- `whilePending` in `kv/hot_test.go` tried again when its timing missed, but a miss makes the other key the anchor of every later commit, so
  it looped until its deadline: in 20 of 40 runs that started together. It now tries again on a new cluster. Its assertions are the same, and a second reader agreed.

## After the hot paths were rewritten

This goes on from fb5fb21 in the same way, and covers the ledger workload's own checks.

| Change | Verdict |
|---|---|
| The ledger's processes share all keys, and swap notes in rounds (5c4b3cb, c25a56a; unlisted) | Harder on the product, but **looser in one check**, and left so. A read is held exactly to its own process's commits, and to another's only from a round or two before: 50 ms or more. Without a common clock it can be no better. One process is judged as before, and so is every handle of the fault suite. Nine planted wrong answers test the notes |
| A search's trials have at most 640 requests in flight a lane, not 16,384 (9163922; unlisted) | No limit changed, and latency still counts from when a request was due. It does spare the client a pile-up, so a trial says nothing of overload |
| The ledger's record has no pointers; it loads by imports that replace; its aborted import has at most 500 M rows (4e282a9, b702431, 8989137; unlisted) | As strict: the record's rules are the same line for line, and the cap is the largest import that is promised |
| `test/overload` caps data by `prlimit`, where it set `GOMEMLIMIT` and required under 1 GiB resident (d3d1881) | Stricter for the heap, and the node must now find its own limit. The kernel's limit leaves out mapped files, so the bound on resident memory is **restored** beside it, for every test there |
| Goodput is judged over a whole burst; the test of a restart no longer lowers the nodes' priority (b9e3eaa, 16a517c) | Stricter. The new test of a client that is short of CPU asks for only a tenth of the peak during its burst, so it shows recovery and not goodput |
| `test/bulk` has a limit on data, of 1 and then 1.5 GiB (48774c9) | Stricter than before either: its bound on resident memory never changed |
| After a lost append, the tests of a group recall the follower themselves (b29e662) | Right: the replica now does that. The test also requires that it was set aside, and two tests of whole stores show that it catches up unasked |
| The test of the first release's parts restarts its stores (ec27a67) | Right, and nearer to an upgrade. No assertion changed. `TestResolvedAttemptIsForgotten` is stricter |
| A moved range is found within 1 s even if nobody tells (9976955) | Stricter: it undoes the 7 s of fc656e9 |
| A current scan may read below a write in flight (8a786a8) | Right: the test gained the case, and a read at a fixed time must still wait |
| Tests of locks watch a parked call, not a channel; the coordinator's script and the fake store fit new interfaces; `rpc` has another sample call; a busy node's gap is 3 ms, not 2 | As strict: no assertion was lost |
| The test of relays has 50 clients, a minute old, and faults for 0.9 s of traffic, not 1.5 s | The test is itself new, and its limits are unchanged. It gained a case |
| Planted bugs' edits fit the source again | None was removed |
| Three planted bugs name other tests (3d5741c) | Right: no edit and no test changed. One of them was missed in a run just before, and is caught by its new test |
| The test of relays gives all its calls one deadline (910fed8; unlisted) | As strict: each must still succeed within 2 s |

This review also added calls to the shared workload, so each seed now does other things than before. `--keep` excuses `damaged`, and only runs with that flag are affected.
Those additions and the restored bound have had no second reader.

## Since the second release

This covers every line that an existing test lost or changed from 6de72b7 to 3712dbc, read from the diff, and the earlier changes that had
no second reader. The reviews' failing tests were compared with the ones that were brought over, wherever a name or a body could be matched. About 55 could not, and were not judged.

| Change | Verdict |
|---|---|
| The simulator hides an old disk at random instants, in place of one fixed scene (edf4d31, b51d0f7) | **Much looser, and restored** (3712dbc). With R6 taken out, 28 of seeds 1 to 100 failed before, and 2 after edf4d31. With the planted bug "a vote in doubt counts as any other", none of 80 failed, and 3 once peers also forget positions. The fixed scene is back in one run of three, and 24 of 80 now fail. Seven of those were cut off after 20 s of real time, and not looked into |
| The simulator's operator abandons a node (edf4d31) | Right, by D2: only a node whose disk was emptied, that has no store yet, and that `status` names. Restarts, crashes and old disks get no help. It cannot tell whether `status` asked without need; `TestEmptyDiskRejoins` and the fault `disk-empty` have no operator, and do |
| `disk-old-unseen` copies a paused or cleanly stopped disk, not a crashed one (edf4d31) | Right, since a crash beside a dead node now waits, and as strict: no operator helps, and the marker and the new life are still required. Read, not run |
| `disk-lost-in-outage` is new (edf4d31) | It alone in the suite abandons, and only when asked. It also accepts a new life with no operator, without checking that the node had no replica. So only the server's test requires the wait |
| `disk-full` lets no node exit (fdb2a69); four more faults of disks, and one more in the simulator | Stricter. Each seed now does other things |
| Three planted bugs of the witness gave way to three of R6's new rule; three tests went with the witness, and `TestWhoVouchesForARestart` is rewritten (edf4d31) | Right: they demanded the rule that D2 rejects. All four planted bugs of R6 are caught |
| Restarts beside a dead store are clean stops; three tests of the server and the runbook's drill abandon a node; a test of the commands starts both stopped nodes (edf4d31) | Right, by D2. The tests of the server and the drill first require that `status` asks. Rolling crashes, two crashes and a power cut must still need no operator |
| The two tests of early claims abandon the dead store; the replica that skips a split is cut off, not crashed (edf4d31) | As strict. Their faults were planted before and after: 20 runs of 20 and 10 of 10 fail in both. In both, only the second test of claims catches its fault |
| `TestUnvouchedReplicaAcknowledgesNothing` allows ballots, and sends an append itself (edf4d31) | Right: votes in doubt are part of the rule, and have their own planted bug. Its own is caught |
| In `TestBackerWithholdsItsVote` the follower is cut off, not restarted (43d3cd4) | Right, and stricter than it had become: a restarted follower's vote is now in doubt, so it could not win even without the guard. No assertion changed, and the planted bug is caught |
| The lineage is bounded only once checked (edf4d31) | Right: the old test demanded bug 9. An intact disk must still pass |
| The server's old disk is copied while it runs, and its peer gets three ticks to store the position; the tests of floors flush before a crash; a refused `init` may give either message (edf4d31) | No assertion on data changed. The old disk that no peer can tell has its own test in the store |
| The planted bug for U6 removed two guards (3c46678) | **Looser, and restored** (b51d0f7). With only the guard of the majority gone, the tests of empty directories passed. It now has its own test, which catches that |
| The other planted bugs' edits fit the source again | Each is the same fault, by reading. None was removed |
| `bubble.Test` replaces `synctest.Test` (4575141) | As strict without the race detector. With it, such tests run on one thread: it still sees unsynchronised access, but fewer interleavings |
| `test/bulk` runs under the race detector again (2f459ca) | Stricter. The new `test/guards` does not |
| The store's tests begin 15 simulated seconds later (080ef4e); those of ageing take a second for steady (c0cfbac) | Right: without the first they would force no snapshot, and D9 outdates the second. No assertion changed |
| The tests of the import protocol keep the mender away (397c0fd) | Right: they have no job, so it would abort their imports. The model now also counts the staged rows |
| An expiry's object is altered, not lost; its failure after marking a chain is `outcome_unknown` (0050772, 8560675) | As strict: the listing would find a lost object before the reading back that is under test. The cause must still be named |
| Survivors that are out of step are cut, not refused (49b9aea) | Right: the old cases demanded bug 41. The exact plans are required, and the refusal without the cluster's own tables has its own test |
| Compaction is held up by `ENOMEM`, not `EIO` (ee4625f); the test of a page's end became that of a collection's step (d5554a5) | As strict: `EIO` now means damage, which has its own test, and the page's end went with its code |
| Two assertions on a waiting part moved to `TestOnlyYoungerPartsGiveWayToOneThatWaits` (694c7fc) | As strict: both are there, with more cases |
| The console's timeline takes imports from the chain (4553681) | Right: the old source was part of bug 91. All three kinds of bar are still compared exactly |
| Any one node of a fixture may be in its second life, not the third (cf53ac7) | Slightly looser for the first release's fixture. Its chains are now also expired and compacted, which is stricter |
| The journal's index need not list the bugs' files (021e0ed; unlisted) | **Narrower**, and harmless: the index describes them in one line |
| A forged refusal carries a node's headers; the blob mock sends an ETag; an empty `--certs-dir` is left out; new signatures | As strict: no assertion was lost |
| The test of nine days waits two more minutes, and asks for a moment that is a day younger (fa4e79d) | **Looser** in time, in a test that is itself new: by its sleeps the collector has about 175 s, where it had about 100. No promise bounds that, and nothing may go early, as before. It fails if nothing collects. The one failure was not reproduced, so its cause rests on its author's reading |
| The model of chains lets all paused jobs go after 5 s (0da45ea); a test of lost settings first has each node list them (f148d80) | Both tests are new, and no assertion changed. The first avoids its own deadlock. The second is **narrower**: it no longer covers a change that gossip has yet to spread |
| Brought over: the tests of starvation run on simulated time, and the wide one has 60 callers on 30 ranges, not 200 on 100 | Smaller, but sufficient: the originals pass unchanged on three cores, the wide one in 12 s. Without its fix the new one failed, narrowly; it now counts attempts too |
| Brought over: many large results may take 5 minutes, not 30 s, and none may be refused | Stricter for answers, **looser** in time. It passed in 7 s under the old limit. Since restored |
| Brought over: large transactions have 90 s, not 40 s, and one must commit; unread answers are watched for 3 and 5 s, not 5 and 10, and a call must then succeed | They judge the nodes' memory, so the first is a longer load and the second a **shorter** one. Both gained an assertion |
| Brought over: a head vouches for what is read only in a signed chain | **Narrower.** For chains of the two releases, `verify --expect` still passes beside added files, and only lists them as unproven. The manual says so |
| Brought over: the tests of old engines, of many starts and of lost settings check the mechanism, not the whole scene; the lost learner's test abandons without asking `status` | **Narrower.** They require the refusal or the discovery that prevents the loss. The last no longer shows that `status` names the learner |
| Brought over: the other tests of backups, `recover` and descriptors | As strict or stricter: most now require one outcome, where they allowed several |
| The tests for bugs 6, 13 and 61 had not been seen to fail | Each fails with a key line taken out: three for 6, one for 13, two for 61. One gap: a node that never says that it is unvouched passes the tests of health, since only the judging of that word is tested |
| The four restorations (219dec6) | Right. The 900 steps are now one draw in seven. The follower's limit is half again, on a link of half the rate, so the small run is easier than at first. A fresh cluster's capacity cannot excuse lasting harm |
| The bounds on overload's memory (ad51386, 9630ff7); `--page-bytes` (15d02be) | Stricter; and the flag's default is the old size |
| New calls in the shared workload, and `--keep` (458e1cf) | Stricter without the flag. With it, times are excused only beyond the retention, and something must have expired. But once a run is older than the retention, every call counts as one that may have met an expiry, so such a run says little about `damaged` |
| The test of an earlier term's answer (6de72b7) | Stricter, by reading: it looks at Raft's own state |
| The manual: a disk copied when its range had one replica is trusted | **Weaker than D2**, and not fixed. Such a copy, put back in a cluster that had grown to three and cut off from the others, gave an old value and acknowledged a write that was then lost. A test that is expected to fail now shows it |
| The manual: other limits that stand in place of a fix | D2 holds only once a range's last node is upgraded. Two old disks, and putting back only some disks, may go unnoticed. A transaction may show in part after `recover`. Old chains stay unsigned. D9's hour is shorter where the history is, and most clocks ahead for 10 s are believed |
| The manual: terms that became narrower | The oldest transaction is passed over when its deadline is near. `now` may wait after all clocks are set back. A job fails after five owners in a row end, for whatever reason. A feed's chosen start must be a whole millisecond. A proxy for the TypeScript client must pass on a header |

After that review, two more tests that forge an import's vote with no job behind it were given a mender that stays away, as those of the protocol were. One had
failed once on a busy machine, and hangs if the mender runs every 20 ms. No assertion changed. A model that wrote none of these three changes has since read them.

| Change | Verdict |
|---|---|
| Two tests that forge votes keep the mender away (3578ae8) | As strict. Both are older than the mender, and their steps and assertions are unchanged. All that it could do there is to end the import before the step that is under test. With a mender every 20 ms the backup's test timed out, and the import's passed three times of three, so for that one the change is only a precaution |
| A simulated crowd pauses for 1 ms after a failed call (109b479) | As strict. The pause counts toward the longest call and adds no success, so both of the crowd's measures can only get worse. A caller that is shed comes back at most 1,000 times a second, where it would have stopped the clock |
| `TestRecoveredRangeLearnsWhatBecameOfAnImport` has no mender until the recovery (43ea211) | Right, and needed. Its case "promised" could fail whenever a round fell between the forged steps and the commit: with a mender every 20 ms, that cancelled the import in four runs of four. The mender that is under test, after the recovery, runs as before |

## The last fixes

A model that wrote none of these changes read them from their diffs. It ran only the one that it restored.

| Change | Verdict |
|---|---|
| `TestLossOfSomeRangesDisksIsTold` lost its mark (1b2ff12) | Stricter for answers: it resumes from a position that a feed really gave, requires the job's error, looks again after a restart, and requires that honest positions work. Looser in time, a minute for 5 s. The 5 s only made an expected failure quick, and no promise bounds it, so that stays |
| `TestFeedIsToldThatAllDisksWerePutBack` shares its helper; `Deal` has a new argument; two tests of `recover` (1b2ff12, d5c07d9, 22fd897) | As strict or stricter: no assertion was lost |
| `TestDealGivesFewerRangesToAStoreThatHoldsMuch` goes by free room, not by bytes held (d5c07d9) | Right. The old test gave no disk a size, and bytes alone do not tell what fits. The cramped store may get 5 replicas, where it could get 22. **Narrower** in one way: a store that holds much and has ample room now gets an even share |
| A copy's node is added after the restart; a store that a move left behind must exit (9bcb9c6) | As strict, and stricter: the second allowed two outcomes |
| `TestDamagedNodeHealsOnADiskThatIsHalfFull` lost its mark (9bcb9c6) | Stricter for answers: the old store must be gone, and the rows whole. Looser in time, a minute for 15 s, which stays for the same reason as above |
| `TestOriginalStopsOnceItsCopyHasTakenOver` lost its mark; the simulator lets an outdone process exit (9bcb9c6) | Stricter: 10 s for 30, and a healthy cluster afterwards. Any exit of such a process is excused, but both tests that mark one require its reason |
| `TestCopyFromBeforeTheClusterGrewServesNothingOld` lost its mark (9bcb9c6) | Stricter with 21 copies for one, but **looser, and restored**: it asked after 5 s, not 10, so a node that gave up waiting in between would have passed |
| The test of callers with deadlines across ranges lost its mark (481ed9b) | Stricter: six shapes for one, and two thirds of the rate for half. The few callers are 12, not 16, but pause half as long |

## After the last runs

| Change | Why |
|---|---|
| `disks-back` keeps the clients from cancelling jobs while it restores | With `--wide` they cancel any running job, and one took the suite's own restore, which failed the run. A restore that ends as cancelled still fails it |
| The tests on a shared disk begin once the compactor is idle | They began at the instant of its look, so a survey could fall among their erasures and leave less than half a slice dead, as it may while the disk has room. No bound changed, and two new tests have [the bug that this hid](182-survey-forgets-garbage.md) |
| `TestUnreadScanLosesItsRoomOnlyToOthersWhoNeedIt` calls over `net.Pipe` | Its premise, that the first scan has stalled, was also met by a moment's slowness, and socket buffers then let both scans finish. Same assertions and limits |

## Known issues that were fixed

| Change | Why |
|---|---|
| The two tests of released links lost their marks | Bugs 37 and 112. Each has more assertions, and lost none |
| `TestFeedIsToldThatAllDisksWerePutBackThoughAllWereWipedSince` replaces the marked test that wiped two | Bug 128. It has the same steps, wipes a third, asks after each, and requires that a sound position passes |
| `TestAPositionIsJudgedByTheStoresThatMayHaveServed` has `DDDWW` and `DDD--AA` refused, where they passed | A lost history gives just those answers, and safety goes first |

A model that wrote none of the changes in the last two tables read them from their diffs, with all others since 2c72d74. It found no weaker assertion of safety. These stage a little less than before:

| Change | What is no longer run |
|---|---|
| `TestChainsThatOverlapAreNotTakenForLostWrites` (4a757d7) | One link after the other; they now overlap |
| `TestUnreadScanLosesItsRoomOnlyToOthersWhoNeedIt` (b49e42d) | A stall behind socket buffers |
| `disks-back` (3b2b0c3) | Cancels of other jobs during its two restores |
| The tests on a shared disk (5b63ecf) | The race of bug 182, which two new tests stage |
| `TestNodeThatIsStoppedFailsNoImport` (0ac593a) | An input that ends during the stop |
| CI's step for seeds (9435f66) | The staged tests, which `go test ./...` and the race detector still run |

## Bugs 203 and later

| Change | Why |
|---|---|
| `electAfterAVainPoll` also drops the answers to a poll of the old holder | One that was under way when the filter changed let the wrong store win, in 3 runs of 150, before the scene had begun. None of 800 since. No assertion changed |
| `TestReadErrorsThatPassLeaveNoNodeDamaged` also lets the errors pass once no status is to be had and a node says that it waits for its disk | In one run of CI all three stores needed a table to apply an entry, and stopped, before `status` had named the damage. The test then waited for a status with every read still failing. What it requires afterwards is unchanged |
| In `TestPartsFollowTheAnchorsDecision`, the second part's vote comes last | Bug 203. A refusal that came first would now abort the other part twice. Its steps and assertions stay, and `recall_test.go` has the other order |
| `TestASurvivorThatWasInStepLosesNothing` requires that an import which was held at the recovery is refused, and commits it anew | Bug 221. It had required the commit, which the survivor cannot tell from one after a lost abort. The rows that it checks are the same |
| `TestAuditKeepsAnAbortThatTheClusterLost` loses the abort by a put-back and releases the URL, where it recovered | Bug 221 closed the old way to a commit after an abort. No assertion changed |
| `TestLossOfTheChainBeforeAReleasedOneIsNoticed` expires up to now, and requires that both chains go | Bug 208. Its earlier time had spared the lost chain, which only that bug hid |
| `TestEachOfAThousandStoresAsksTwelveAndIsAskedByTwelve` replaces that of eleven, and `TestRefereesOnlyMakeUpForMissingPeers` expects one more | Bug 213 adds a witness that changes. Both begin with a confirmed time, since a store asks all until then. The counts are still exact |
| `TestNineDaysKeepWhatIsYoungAndDropWhatIsOld` keeps jobs for two days, and looks for old ones every 10 s | Retirement never ran in it. It has more assertions, and lost none |
| `TestConnectionWithManyUnsentAnswersIsRefusedUntilItReadsOrLosesThem` keeps its unsent buffers | It dropped them, and dropped ones [are now freed](217-dropped-answers.md). No assertion changed |
| `servertest.Never` replaces testify's | That left its last check running after it had returned, which raced with the stop of the nodes in one run of CI. The times are the same, and the last check now counts |
| `ghost` in `test/sim` drains node 3 before that returns | In about 1 run of 20 the balancer gave it current replicas at once. It then had no leftover, and rightly served the last write. No assertion changed |
| `TestAbandonIsRefusedWhileARangeIsOutOfSight` requires that `status` names node 1 with no advice to abandon it | It had required that advice, and then its refusal, which is [bug 236](236-advice-that-is-refused.md). The refused read and the refusal are checked as before |
| `TestRunbookLostMajority` waits until the node that has moved is ready | In one run of CI its disk was destroyed before its address had been recorded, so the empty disk there joined as a new node, and the test waited for the old one. No step or assertion was lost |
| `TestRestartsThatNeedNoOperator` waits after its power cut until both stores are vouched for, before the third dies | In 2% of runs a range that no request needed was still electing, and a store that stops in doubt rightly waits for the dead one. The wait is bounded, and no assertion changed |

A model that wrote none of the changes in this table read those up to 9d0fabc from their diffs. It found the others as strict or stricter.

| Change | Verdict |
|---|---|
| `TestReadErrorsThatPassLeaveNoNodeDamaged` | **Looser**, since all stores may stop. `TestBadSectorsOfAllNodesAreNamedAndPass` was then added, which requires the status as before |
| `TestLossOfTheChainBeforeAReleasedOneIsNoticed` | One more assertion, but it no longer expires at the exact boundary |
| `TestAuditKeepsAnAbortThatTheClusterLost`, `ghost`, `TestPartsFollowTheAnchorsDecision`, `TestRunbookLostMajority` | The same assertions, in narrower scenes |
| `TestASurvivorThatWasInStepLosesNothing` | As strict, of a behaviour that bug 221 reversed |

Another read those from there to 1043291. `TestRestartsThatNeedNoOperator` is **slightly narrower**: it no longer has a fault come while a restarted store is still in doubt. The rest are as strict or stricter.

Since then, the proxy in front of the independent S3 server keeps no idle connections. Once, on a starved machine, that server sent a 400 on one, and a request failed with it. No test changed, and nobody else has read this.
The planted bug of F4 is now tried on `TestLossIsToldHoweverOftenTheStoresHaveStarted`, which resumes from a scan's time. Its former test resumes from a feed's position, which F5 now refuses too, so it missed the bug.
`TestAStoreThatReturnsCatchesUpARangeAtATime` now waits a second after its splits, before the cut (bug 207). Its limits are the same.
Two TypeScript tests of a cut feed expected its extra `resolved` line at the newest row, and the order of rows that came of it (bug 257). They now expect exactly the lines of a feed that was not cut.
`TestLargeCommitBesideManyLocksTakesLittleTime` now counts its thread's CPU time, not the wall clock, since the call waits for nothing. Its limit is still 2 s, and with the search of bug 74 put back it takes 85 s.
`TestNodeWithASlowDiskHoldsNoLeaseUntilItIsWell` began its checks once the slow node counted no lease. Up to 72 of 154 leases were then still on their way, and one whose handoff fails may come back. It now also waits until the other two nodes hold them all. Its limits and checks are the same.
The load took any `not_covered` from a key's archived history for a time that was no longer covered. But a history ends with that at a gap, and an expiry leaves one if it spares an older chain that is in use. Seed 7301 of the fault suite
met this after a failed restore had left its pin. If the gap lies wholly in expired times, the versions before the error are now checked as any history is. Other refusals fail as before.
That run also reported history as dropped early. Its record shows that the machine's wall clock had been stepped by 10 s and by 6 s against the monotonic one, which the checker does not know of.
The restore tests that put users' ranges on three of six nodes took it that the balancer would leave level counts alone. But it goes by gossip, and in 5 of 144 such clusters it moved a replica just afterwards. `TestLinkListsNoRevivedDecision` failed
once in CI, unable to give a lease to a node that should have had a replica. Those clusters now run with `Limits.NoLevelling`, which still repairs, and so do the simulator's scenes that place replicas. Their checks are the same.

Others read the changes from the catch-up test on. The slow disk's test is **slightly narrower**, since it no longer watches while handoffs are under way. The others are as strict.

The simulator's last read of the changes is **looser** by one refusal: that of [bug 271](271-feed-refused-for-disks-lost-in-turn.md), if it names two disks or more and all were really lost. The feed is then resumed without its receipt, and checked as before.

`TestRevivedDecisionWaitsForABackupThatCannotBeRead` looked for the reason of the wait in the job's error. It now looks in the job's progress, since a wait is no failure (bug 275). Its other checks are the same.

`TestRefusedPollDoesNotFailAJob` fills the node's door again if its first poll got in. The client's own poll of the members may hold a place while the door is filled, and then free it.
That was found by reading, and shown with a call that was ended by hand. It must still meet a refusal, and its checks and limits are the same.

## Since the third release

Someone who wrote none of them read every change to an existing test, check or planted bug since 72cf4eef, from the diff. Changes of names and signatures alone are left out here.

### Looser, and made strict again

| Change | What it lost | Now |
|---|---|---|
| The load marked every later run of a hot `Update` as a replay, which may read early | Runs that used `GetRowForUpdate`, `GetMany` or a scan, which are never early, could see a failed attempt. They also left `write-under-read` and the checks of lists | Only runs that got bare values count as replays |
| `refusal` allowed any `conflict` of an import with `UnchangedSince` | The refusal needed no cause | One of its keys must have a later version |
| `refusal` allowed `span_busy` in a replaced span at any time, and for the replacement itself | A span that stayed reserved would pass | Only for others, and not once the commit was acknowledged. After an abort it is still allowed |
| `TestRevertThatStopsPartWayNamesItsTimestamp` went when reverts became atomic | Nothing checked that a revert in doubt names its timestamp | `TestRevertInDoubtNamesItsTimestamp` |
| `requireNotResumed` checked each event of a feed | A feed with no event passed | The first event must be the refusal |
| The planted bug "a run after a conflict takes no locks" also turned replays off | A larger bug is easier to catch | The first edit alone, which was caught in 9 runs of 9 |

### Looser, and left so

| Change | Why it stays |
|---|---|
| A discarded replay may have one early read among several | The design allows it now. The new rule demands one state, made by real attempts. It stops following a chain at a deletion or a blind write |
| A bare time is no longer refused after all disks were put back. The tests of receipts, outages and whole milliseconds are gone | The promise moved to cursors, on purpose. Each scene of a loss remains, with a cursor. A consumer that keeps only times has lost that protection |
| Five tests that are expected to fail name an assumption, not a known issue: `TestTwoOldDisksAreNoticed`, `TestAbortOutlastsAllDisksBeingPutBack`, `TestPositionIsRefusedThoughNobodyRemembersTheDisksThatWentBack`, `TestLossOfAChainsEndIsNoticedWithoutItsCluster` and `TestCopyOfALoneNodeThatIsPutBackWithItsFlagsServesNothingOld` | They still run, and must still fail. **What they show is not fixed,** though it has left the known issues |
| `TestLoopbackNodeWithNoJoinListFoundsNoSecondCluster`, which was expected to fail, is gone | Its successor keeps the join list. A node that loses both disk and list while the others are off can still found a second cluster, and no test shows it |
| The simulator collects each replica before it compares them | Compactions now drop garbage at each store's own time. Replicas may differ unseen in what no read can reach, and a comparison relies on `Collect` |
| Of the streams that stop reading, two at the border may be closed or not | The new test also bounds the bytes, and forbids closing while nobody waits |
| A slow disk's probation may end within 3.5 s, where that was about 2 s | The least length is now checked, and the time to find the disk is shorter |
| `test/guards` has 20 minutes in CI, not 10, and a test node drains without its limit of 5 s | No assertion changed. The drain has the product's own limits |

### As strict

| Change | Why |
|---|---|
| A restore's target is `span_busy` for reads, in the checker, the failover's probe and `TestResumedRestoreSkipsNoRowAndCountsNoneTwice` | The checker wants a restore of that span, and the test now shows by a feed that no row came early |
| Damage may end by a mend, in `test/faults` and `server` | Two tests now demand the same life. Those of giving up damage a block that no copy mends, and keep their assertions |
| Repair adds no replica where none fits; a large revert has one timestamp; a slow disk is a problem, not a note | Each expects one exact result, as the changed design says |
| Tests of what worked beside protocol 3 are gone | So is that code. Stores of all three releases still open, and the rolling upgrade gained feeds and a schedule |
| Clusters grow, and lone survivors return, with a join list | The assertions are the same |
| Tests of the door, of unsent answers, of witnesses and of slow disks moved with their code | Each has a successor with the same steps. Reads that are answered all at once may hold less, and none may be refused |
| A follower may finish a period after its disks went back | That period's cursor must then be refused, and so must the follower |
| `TestCatchUpFromAChainKeepsTheProofOfALostCursor` has a new scene | The old one is now refused by the chain itself, in a test of its own |
| `shortenLogs` and a third of the seeds have no shelf | So they still need copies |
| `-short` skips clusters of processes, and CI overlaps its stages | CI runs every command that it did, without `-short` |

### From 56b14bad on

Someone who wrote none of them read these from the diff, up to 795ea7c4.

| Looser, and made strict again | What it lost | Now |
|---|---|---|
| Every read in the model of transactions passed written parts | Scans still wait for those, and the model no longer had such a read | It has as many scans as gets, and must note that one waited |
| `TestNoWriteBeneathPredecessorsRead` repeats each succession five times, in place of the scene "step down for another" | The scene in which another store must be elected | It has both |
| `needDamagedEntry` requires that the damage ends and the store is kept, where it required a new life ([460](460-damage-in-the-log-cost-the-store.md)) | Nothing showed that the node was sound after its power cut | The cluster must be healthy again |
| The thin clients' `TestLedgerUnderFaults` has at most 64 requests under way, and does not count those that it never sent | The bound is right, since a driver is one process and every call must still succeed. But a client that waited for each paused or dead node passed, with one answer | Every client must commit ten more transactions while each node is paused, and again while it is dead |

| Looser, and left so | Why it stays |
|---|---|
| `TestNodeWithASlowDiskHoldsNoLeaseUntilItIsWell` makes its 150 moves in 30 ranges, not 150 | A moved lease is pinned for a minute, so the old scene left too few that could return. Each move is checked as before |
| `TestLifeThatWasGrantedAndHasNotSpokenHoldsTheClusterVersionDown` ignores how its nodes exit | It raises the version beyond theirs, so an exit is right |
| `TestAllRangesOfADenseStoreServeWithinThreeSeconds`, which is expected to fail, takes 1 ms over a message, not 0.5 | It once passed by luck. A fix must now do more before the test notices it |
| The ledger test above sends less than its rate on a starved machine | It judges answers and progress, not speed |

| As strict | Why |
|---|---|
| The tests of old disks | None lost or changed an assertion for the seals, whose scenes are new tests. `TestOldEngineThatIsNoticedAtASplitRejoins` gained a write in its set-up |
| `TestCatchUpFromAChainKeepsTheProofOfALostCursor` | Read again: `TestChainRefusesACursorFromLostHistory` has both cursors of its old scene, on one node and on three |
| The reader in `TestResolutionWaitsForTheNextEntryOrAReader` is a scan | A get no longer waits, which `TestGetsSeeAWrittenPartAtOnce` requires |
| The model of transactions resolves only parts; that of seals stops passing a farewell on after leave | Both follow the product. The second's old rule is now a flaw that the model must catch |
| The simulator's copy of a disk knows whether its node had rejoined; its operator collects no own IDs beside a backup of all keys | Both matter only in the new scenes of a standby |
| `TestUpdateGetsThroughIfItsRangeSplitsDuringEachCommit` is no longer expected to fail | The known issue has another test |
| Two tests of formats draw authors' names, not numbers; `/v1/get` moved from the brief requests to those with lists; three planted bugs follow moved code | So did what they test |

`TestStandbyShowsOnlyThePrimarysStatesUnderFaults` failed on 4 of 56 new seeds, since its promotion never ended. In each, a disk was emptied and the other nodes then crashed, so ranges rightly waited for `node abandon`.
The test's operator came only after the promotion, and now comes when the faults end. Those seeds then passed twice each, with one `abandon` every time. No assertion changed.

From 795ea7c4 to 4912129a the diffs were read more quickly, and most change only names. **`TestOnlyEventsPastTheirTimeAreSwept` was lost** when 6f1c7e5e gave its file to another test, and is back unchanged.
The simulator compares replicas' entries in place of their digests, which is as strict. A copy at its original's address must now be refused at its start, twice, which is stricter.

A second reader judged these three.

| Change | Verdict |
|---|---|
| `TestCopyWithTheSameAdvertisedAddressStops` | Stricter: the copy must not start, and the original must keep its life and still serve. The copy no longer meets its peers, so the test says nothing of one that cannot reach the address ([501](501-fresh-copy-ends-its-original.md)) |
| The operator in `TestStandbyShowsOnlyThePrimarysStatesUnderFaults` | As strict on data and on the promotion's deadline. It abandons only a node that the status names, and whose disk the test took. Looser in one respect: its wait may fail unnoticed, so the standby has up to one more period of patience to become healthy |
| The planted bug "an open connection outlasts a revocation" has a second edit | The test is unchanged. Nodes now close such connections in two ways, and the bug removes both. The new way has a planted bug of its own. The old edit alone was run, and is still caught, at the blob server |

The simulator now collects each part of a merged range at its own horizon before it compares replicas ([541](541-merged-replicas-seemed-to-differ.md)). A second reader agrees that it passes over only versions that no read can see.

`TestLongUpdateKeepsItsLocksThoughRenewalsAreLate` let its planted bug through in 4 of 20 runs. It now sets the same scene on four clusters, and caught the bug 24 times of 24; without the bug, 120 of 120 passed.
Five slow spells in one run caught it too, but then 5 of 120 runs lost their locks without the bug. That was not traced; the spells may cost the holder its lease.

`TestBatchAnswersEachCallAndHintsAtTheHolder` failed in 47 of 180 runs under the race detector on a busy machine. A trace showed the new cluster spreading its leases between two of the test's streams, so that two nodes rightly answered as the holder.
The leases now stay put, and the test requires that exactly the two other nodes name the holder. It passed 201 of 201 such runs.

A second reader finds both stricter. The first's planted bug was caught again, but nothing tests several slow spells in one run. The second no longer meets a moving lease, which it had met only by chance.

### From 31c83246 on

Someone who wrote none of them read these from the diff, up to 66200c40. Every test that has gone is there under a new name.

| Looser, and made strict again | What it lost | Now |
|---|---|---|
| `TestImportDoesNotWaitForAPartOfOtherKeys` allowed 5 s for a whole import beside a stranded part ([264](264-import-waits-for-any-part.md)). It had been expected to fail, and allowed 50 ms for the first rows | The design waits until the part is 3.5 s old. But the test would also have passed if each import waited that long anew, or over a second more | The rows must be in within 50 ms of that age, and the import committed within 300 ms. It runs with a new part and with one of that age, for which the old limit thus holds |

| Looser, and left so | Why it stays |
|---|---|
| That test's old part had an anchor that answered. An import still waits for such a part, so the old test would still fail | The known issue was about an anchor without a majority, and going ahead can fail the job. The new `TestImportWaitsBrieflyForAPartWhoseAnchorAnswers` keeps the scene, and allows 1 s. It takes about 0.7 |
| `servertest`'s `Crash` is a stop that then loses unsynced bytes, and a stop now releases its leases. So the tests that use it no longer wait for a lease to lapse | No assertion changed. Crashes in `storetest`, the simulator and the fault suite still release nothing. Since mended: only a node that has been drained releases, so these tests wait as before |

| As strict | Why |
|---|---|
| `TestWritesDoNotWaitForAReturnedStoreToCatchUp` shares helpers | Its pause is now 40 messages' time, which is the same 20 ms |
| `TestPlanAdvisesNoRestoreOfASystemRange` expects one warning for the range of own IDs | It requires that warning, and still allows no other |
| `TestCompactionsOfAnyRunsChangeNoRead` draws from the top seven runs and the lowest three | It drew from seven in all. Runs between those are merged, but are never the first or the target |
| `TestRandomHistoriesMatchAModel` leaves its new ballast out of the check after a power cut | Every key of the model is still compared. The ballast's own survival is not |
| The checker models a restore in place, and the load has one more client | The new rules excuse no refused scan. Old seeds now run differently, so one that showed a bug may no longer set its scene |
| The scenes with a far node move its first lease before the writers start. Nobody had listed this | The older tests' writers use another range, and each round still asks for the move |
| `startWithBadImport` waits for compactions, and damages the table as well as the side file | The read must still meet the damage, within the same limits |
| In `storetest`, a store can send while it stops | So can a real node. One that crashes still cannot |
| The thin clients' busy key, long queue and TLS test moved | The assertions are the same, and TLS has one more |
| `TestNodesCost` stops offering load to a way that has fallen behind. Nobody had listed this | It only measures, and prints the rate at which that happened |

Stricter are `TestWaits`, `TestRandomHistoriesAreSafeAndEndSteady`, `TestWorkFollowsWhatChanged`, `TestARangeWithNoReplicaLeftComesBackEmptyForARestore`, and `TestLongUpdateGetsThroughIfItsHolderFailsDuringEachRun`, which is no longer expected to fail. The rest change only names and types.

The thin clients' scene of a proxy's errors once saw a commit succeed whose answer it meant to lose. That run was not traced. By reading, its network had two ways past the fault: a connection that was being made as the others were diverted,
and a slow commit's second copy on another connection. Both are closed, and the assertions are unchanged. A second reader finds it as strict.

### From 3caa0b46 on

Someone who wrote none of them read these from the diff, with five earlier commits that had had no second reader.

| Looser | Verdict |
|---|---|
| `write-order` lets two calls of `tx.Add` lie in either order, if neither read the counter ([900](900-adds-out-of-real-time-order.md)) | The check was wrong by the promises. P2 is about the order of timestamps, P3 about keys that were read, and P5 about reads, and every later read has both adds. Those checks are unchanged, and an excused pair hides no other. But the manual had implied that order for any shared key, and now promises less: a history or a feed can show the later add first. No release had `tx.Add` |
| The new drill `zone-lost-crowded` first had disks whose room followed their tables. 7f452ad7 fixed the room, and counted replicas | A fault test failed, and was changed until it passed: no write could meet a full disk in it. It is strict again, as the next section says |
| The new test of a terabyte's memory failed at 6 GB for indexes and filters. It came back with 3.5 GB for the lowest level's indexes alone | It is a smaller claim, and its name says so. No test bounds the upper runs' filters, so none shows the 6 GB |
| Three tests of the whole time keep the leases at the survivor (63cd2eb4, eb5adee4) | The assertions are the same, and the scene is narrower. The tests were wrong: a follower's whole time is rightly earlier, which only gives up more |
| Over HTTP, the scenes "held import", "long run" and "many locks" use a gateway of the test's own, with a slow way to the holders | The assertions are the same, and the scenes are harder. But they no longer pass a node's own HTTP server, with its timeouts. "Many locks" first loses five short runs, so it no longer shows a long one getting through from its first attempt. Python and Java still use the nodes |

| As strict | Why |
|---|---|
| `TestRangeThatWentBackAtTheOperatorsWord...` is no longer expected to fail, and has a new scene | The old one stopped at a right refusal. The new one has the same scans and two more assertions. It hands the routes to a node itself, and no longer warms the client's own table |
| `TestPlanAdvisesNoRestoreOfASystemRange` expects another sentence | It still requires one, and allows no other. The old warning still holds for [commits from before the upgrade](901-repeats-after-a-recovery.md), which now only the runbook says. For [restored ones](1010-restored-outcomes-had-no-receipts.md), the plan refuses |
| In `TestWaits`, a third of the transactions book | It requires every earlier event and one more. Old seeds run differently |
| CI runs the same seeds on a runtime that repeats | No check changed. No two goroutines run at once in those runs, so only the simulator's run under the race detector and the fault suite still have that |
| `TestALargeHeapGetsLessRoomForGarbage` expects 100% for 2 GiB, not 50% | That is the new rule. The values are still exact, and there are three more |
| The test disk's `Small` is now `Room`; planted bugs follow moved code; some tests share helpers or have new names | The values and assertions are the same |

Stricter are `TestDelayedPrepareAppliesNothing` (8e042337, 11c8c078) and `TestNoWriteBeneathPredecessorsRead` (65b97b44), whose planted bugs were caught again, and `TestPages`. So are the drills, which now fail if a request does.
`TestSplitDoesNotWaitForAStrandedPart`, `TestStarvedStoresTakeOneBackThatHasLostItsLastSplits` and `TestWideTransactionsOfASlowClusterNeedFewAttempts` are no longer expected to fail, and keep their limits.

### From b777f7d6 on

Someone who wrote none of them read these from the diff, up to 9f73320d. The commits that only rename things or divide statements were not read.

| Change | Verdict |
|---|---|
| The disks of `zone-lost-crowded` follow their tables again (7b96dcf1) | **Strict again**, and it keeps the count of replicas. It led to [963](963-crash-stored-rows-twice.md), and still fails for [965](965-compaction-counts-as-full.md). It is run only by hand |
| `TestRepeatOfARestoredCommitWhoseOutcomeIsLostIsRefused` was expected to fail, and became `...AppliesOnce` (6b9c6e7c) | Another claim, which follows the fix: the partial recovery is refused, and after a whole one the repeat applies once. **Narrower** in two ways. Where the range still knows of the restore, as in the old scene, it requires only that the plan is accepted; no real log has the commit without its rows. And with `--allow-repeats` the old assertion would still fail |
| Every drill fails if a range begins in too few zones (7b96dcf1) | Stricter. The fault begins at the same time |
| The fake range of `splitmerge` promotes a learner, where it added a second replica (b6ba4446) | As strict: so does a real range |
| `TestSliversDoNotPileUpBehindALongMerge` allows 21 young runs, not 27 (618baf6c) | Stricter |
| The tests of the decoder for a block's prefix are gone (6316ff0e) | They went with their code |

### From 9f73320d on

Someone who wrote none of them read these from the diff, up to 593b4e9d.

| Change | Verdict |
|---|---|
| The tests of repeats after a recovery keep the leases at the survivor too (02eec42c) | The assertions are the same, and the scene is **narrower**, with reason: a follower's whole time is rightly earlier, so the tests were wrong whenever a lease lay elsewhere. The standby's tests share the change |
| S9's planted bug about a trusted floor is caught by a test of the plan alone (7fac4673) | As strict: it requires the exact time, and the test on a cluster stays. That one caught the bug only by chance |
| `TestLeaseMoveBesideAStoreWithABacklogDelaysNoRead` was removed. Its successor timed reads only after the move | Looser for no reason, so it is **back** |
| `TestLeaseMoveToAStoreWithABacklogDelaysNoRead` reads for 2 s, not 6, and its backlog never ends | As strict, with the same limit for each read. `TestLeaseMoveToTheOnlyOtherStoreAwaitsItsBacklog` times those after a backlog's end |
| `TestAReplicaThatDiffersIsFoundNamedAndRepaired` retries the move to the repaired replica (16718918) | Looser, with reason: a backing from before the copy can keep it odd to its leader for 2 s. The read after it is the same, and there is one more before |
| `TestLeftoversOfMergedRangesGoSoonAfterTheirNodeIsBack` looks after 1 s and 7 s, not 5 s and 20 s (9ae0f95d) | Stricter. The first look only shows that there are leftovers |
| `TestCompactionAloneMakesNoDiskCountAsFull` leaves half as much room (20596737) | Stricter |
| A range that shares a zone is a problem if it can move, and a note if not (4f6e5533) | That is the new rule. Every old case is still asserted |
| A part of a feed is read through `Feed`, not `Changes` (93aa1136); planted bugs follow moved code | As strict |
| `TestIndexesListEveryPage` looks in the manual's own index (328191d6) | As strict, and the README must link to that |
| The tests of a stream's waiting answers and of the gateway's way into the store are gone (e64c740b), as are those of the hasher (53d9e241) | They went with their code |
| The simulator draws from eight spells, not four (83092f71) | No check changed. Each old spell gets half as many seeds, and old seeds run differently |

The tests of a shared zone, a backlog, a compaction's room and a cut-off store's shelf are no longer expected to fail.

### The last fixes

Someone who wrote none of them read these, up to 165f6765.

| Change | Verdict |
|---|---|
| `TestHolderThatMayNotWorkWithItsNewVoterNamesTheAbsentStore` crashes the peer during the change, not before it (3d9c699c) | As strict: the old scene's move is now refused. The assertions are the same, and without the rule of 5309042e it fails in 10 runs of 10 |
| `TestMoveToAStoreWithoutLeaveStopsNoRange` is no longer expected to fail (3d9c699c) | Stricter: it also requires the refusal, and that no learner stays |
| `TestOddReplicaThatMustWinAnElectionDoesNotServe` loses the holder twice (0e4e33f6) | Stricter. Without the fix it fails in 10 runs of 10 |
| `TestMergeIsGivenUpIfItsHolderTurnsOutOdd` writes to the thawed range (165f6765) | Stricter |

## With the fixes from 1301 on

Someone who wrote none of them read these, up to f9aeaa0d.

| Change | Verdict |
|---|---|
| A new test overwrote `TestStartingNodeRefusesARevokedCertificate` and `TestReturningNodeRefusesWhatWasRevokedMeanwhile` (1fa6ff4b) | A slip. Both are back, unchanged (c3507812) |
| `TestLargeRevertAppliesAtOneTimestampOrNotAtAll` fails its revert with a held purge, and no longer interrupts the caller | **A little looser, without need.** A new test restarts the node and cancels the job, but none interrupts the caller |
| The rolling upgrade no longer requires a refused restore | Follows D4, but **a little looser, without need.** No order of protocol 6 took its place, so only simulated old nodes test that refusal |
| The simulator's operator no longer raises the oldest time of own IDs | Looser, with need. It ignored the backups' hold, which the real collector obeys, and every backup now has those rows. That collector still runs with a short history in a third of the seeds. No check changed |
| `TestWhoVouchesForARestart`: a voucher that has crashed resumes nobody | Stricter on safety, and looser on availability. Bug 1325 needs it, and D2 trusts only nodes that stayed up. A new case keeps the run after next covered |
| `TestExpiryDeletesNoManifestWithoutItsMarker` lets the first manifest go on full storage | Looser by one file, which bug 1356 needs. The rest must match exactly, and a new test checks the listed times |
| The doomed commit of `stall` fails on a stale read, not on a condition | As strict. No run may see the old kind any more (bug 1405), and a new test requires that. Runs must still see the pending write and be thrown away |
| The checker's `write-order` excuses two adds only while clocks are wrong. The load also aborts imports and reverts under writes | Stricter. Old seeds run differently |
| `TestStandbyShowsOnlyThePrimarysStatesUnderFaults` also restores the standby's own backup | Stricter |
| An import that loses its node must keep its job, in two tests | Follows D15. Both still prove that the fault struck |
| `TestLedgerUnderFaults` counts only commits that succeed | Stricter. Only the new test with short timeouts excuses failed calls |
| `loseAnswer` also loses the answers to questions about a commit. The drivers take more orders | As strict. The fault is wider, and the assertions are the same |
| A failed read fails its transaction, in `TestTxGetMany` and in TypeScript. An aborted put gives `AbortError` | Follows D17 |
| `TestOddReplicaNeverServes` replaces `TestRangeWhoseReplicasAreAllOddIsServed` | Follows D19 |
| Four CSV cases have full rows or explicit flags. Three messages quote no data | The cases follow D19. The messages still give line and cause |
| `TestStandbyKeepsHistoryFromBeforeItsOwnLastCollection` completes a time before it reads there | Follows D16 |
| Four tests of working beside protocol 4 are gone. The last release is now protocol 5 | Follows D4. The upgrade by a whole stop now covers 72cf4eef too |
| A cursor that cannot keep its proof must be refused | Stricter. The size limit is the same |
| Tests of `recover` carry a plan out after `apply`, give the lost nodes' addresses, and use the new survey format | As strict |
| A known issue's test names its failure. The test of replacing an authority takes the manual's steps | Stricter |
| Two tests of the console have no silent nodes. A missing credential program has another message | As strict |
| Test stores get a shelf by size. A test node's port drops waiting connections before the next start | As strict. The kernel does the same for a process that ends |
| Planted bugs follow moved code | As strict. The five of leases were run again, and are caught |

Both that were looser without need have since been made good: by `TestRevertWhoseCallerLeavesAppliesWholeOrNotAtAll`, and by an import with a header's line in the rolling upgrade.

## From 95db9a32 to 7e7cb827

Someone who wrote none of them read these.

| Test | Change | Verdict |
|---|---|---|
| `TestRangesThatRequestsWaitForElectFirst`, `TestAllRangesOfADenseStoreServeWithinThreeSeconds` | They waited until the followers had all ranges | **Looser, and undone** (30c354e2). The first failed in 10 of 600 runs from a real fault, whose fix brought both old scenes back. A harder scene is still an expected failure ([1701](1701-wanted-ranges-elect-late.md)) |
| `TestLostResultsOutliveTheHistory` | It shortens `history` before the commit | **Looser,** which bug 1814's fix needs. If that comes after the commit, it fails. That case and a changed large value are expected failures |
| `TestStandbyWhoseStorageHangsRefusesItsPromotionSoon` | No longer an expected failure. A read hangs for 25 s, not 150 | The shorter hang follows the fix, and `TestCallThatHangsIsGivenUpAfterOneRequest` holds real stores to it. A sleep made the limit 90 s, **without need.** It is 60 s again (5c1195c5) |
| `TestManySplitsAreDealtOutAsTheyAreMade` | It moved to the simulator | The same sizes and assertion. It let the cluster settle first, **without need,** until 5c1195c5 |
| The two tests that use `promotedAfterWidening` | They awaited the wider link before the promotion | **Looser, without need, and undone** (5c1195c5) |
| `TestStandbyGoesByIntroductions` | It reads its old time for one prefix, and lists changes from a cursor | The read is narrower, which bug 1611's refusal needs. The list is stricter: it names the keys that it counted |
| `TestRunThatSawOnlyTheLaterOfTwoCommitsIsThrownAway`, which is new | Its two keys are in one range (48af9288) | Narrower, with need. Across ranges, 3 of 70 runs failed, each in setting the scene. Reads in two ranges are not staged |
| `TestNoShortHistoryWithOneOldDiskLosesAWrite` | Rewritten | Stricter: more openings, moves and endings, and all ranges must serve in the end. **Looser under the race detector,** where it makes no moves. The old search still passes |
| `strand`, `place` and `lastWords` | A forwarded request is dropped, and the lease is given back | As strict. The scene always needed the lease there, and the moves end when the fault begins |
| `TestFeedIsToldThatAllDisksWerePutBack`, `TestBareTimeIsRefusedBeforeAnyBackupHasFoundTheLoss` | A lost bare time must be refused, unless it is a whole millisecond | Stricter on safety. A chosen time in an outage must now be rounded, which is K16's recorded cost |
| `TestRecoveredStandbyIsPromotedOnlyOnceItHasAddedKeysAgain`, which is new | It awaits a new link before its last promotion (288e3e11) | The refusal and the fingerprint stay. A little narrower: it no longer promotes as soon as the old link shows as applied |
| Eleven expected failures, such as `TestRangeServesAfterAShutdownOnceItsOwnStoresAreBack` and `TestRecoveredStandbyGoesOnFollowing` | They must pass. `TestRepeatAfterARestartWithOtherPrefixes` replaces the one with a first prefix | Stricter |
| `TestStatusNamesAnAbsentVoucher`, `TestConditionOnDeletedHidesNoOtherMark` | New messages | As strict |
| `TestOldDiskUnderASealLosesNothing`, the ledgers, the slips, the checker's early reads and refusals, the simulator's exits and collections, a slow node's probation | More cases, fewer excuses or less time | Stricter |
| `TestATerabyteOfTablesNeedsUnderSixGigabytesOfMemory` | Its 100 MB cover a mix of levels, and it limits the total | Stricter. The upper levels take 103 MB and the lowest 89, so the mix hides nothing |
| `TestWholeTimeIsOneThatAPromotedStandbyCanRead` | It stands for the case that found bug 1812 | As strict: it requires the refusal, and exact rows after a recovery that is allowed. It does not try `--keep-partial` after the refusal. On real processes that served |

## From 37540bb9 to 56a70cb1

Someone who wrote none of them read these.

| Test | Change | Verdict |
|---|---|---|
| The case that found [1546](1546-repeat-under-a-new-certificate.md) beside old nodes | It no longer has a name lose its prefixes | **Looser, and its pass hides an open bug.** That direction was run apart. With a certificate renewed in place the repeat applied once, and with one in a new directory **twice**. `TestLostPrefixesUseNoOwnIDUntilTheUpgradeEnds` is expected to fail for it, but runs no old node |
| The case that found bug 1921 | It clears the thread's interrupt before its last read | As strict. `TestJavasHabits` requires that interrupt |
| `TestRecoveryRisksNoRepeatAfterTheLastReleaseRaisedTheVersion` | It must pass. Its nodes speak protocol 5, and the policy's revision rises, as in `TestRecoveryRisksNoRepeatOfACommitFromBeforeReceipts` | **Narrower,** with need: the old scene looks like a cluster founded at 5, and a real upgrade raises the revision. The assertions stay. It has no row of the step, which `TestOnlyAnUpgradeThatTheOwnIDsMissedRisksRepeats` adds. Neither uses a real old store. **Undone since,** with its fix |
| The planted bug "search: a store goes on without its voucher" | Its stores ignore the news of starts | **Narrower,** with need: K1's fix is a second guard, which old nodes lack. It is caught, and the same search passes without it |
| `TestOnlyAllOfARangesPeersStandInForTheVoucher` | One more case, without that news | Stricter. Its planted bug is caught |
| `TestAuditKeepsAnAbortThatTheClusterLost` | The URL cannot be read as it is released | **Narrower,** which bug 1974's fix needs. It still requires that an aborted import commits, so it rests on what that fix leaves |
| `TestAbortIsRecordedWithTheBackupAheadOfAnyLinkThoughItsStorageHangs`, `TestAbortReachesABackupThatRefusedItAtFirst` | The abort must give `outcome_unknown`. The first no longer requires its marker's deletion | Stricter. That deletion was bug 1972, which `TestAbortOutlastsTheLinksThatListIt` covers |
| `abortPastDecision` | It repeats a bare cancel until one succeeds, and awaits the job's end | A little looser in setting the scene, as hung storage confirms no abort. Its tests' assertions stay |
| `TestEveryUseOfALostTimeIsRefusedAfterEveryKindOfLoss` | A promoted cluster sets `alone_since` | As strict on lost times. New ones need that setting, which is bug 1741's recorded cost |
| `TestOrdersEventOutlastsACrashOfItsNode` | Its refused order needs no lease | As strict, and it requires the exact refusal |
| `TestClientCannotChooseItsAuthor` | It resends after a redirect | As strict: it still requires exactly three versions, and now their timestamps |
| `TestRangesThatRequestsWaitForElectFirst`, `TestAllRangesOfADenseStoreServeWithinThreeSeconds` | The old scenes are back | Strict again. The second is still expected to fail |
| `TestFeedTakesNoLaterTimeOfTheOldPrimary`, `TestRestoredClusterTakesNoReadOfTheOldOne`, `TestEmptyClustersReadAtALinksEndKeepsItsAnswer` | They must pass, with exact codes and more uses | Stricter. The first two avoid a whole millisecond, which a feed takes for a chosen time |
| `TestRestartedStoreHoldsLittleOfAnImportsBacklogInMemory`, `TestStandbyThatLostAWholeRangeGoesOnFollowing`, `TestRepeatOfAnothersCommitAfterAFirstPrefix` | They must pass, and check more | Stricter |
| `TestCopyThatKeepersEndorseForksNoRange`, `TestCopyWhoseOriginalHasRestartedForksNoRange`, `TestStoreWhoseVoucherIsMissingTakesANewReplica`, `TestOpenTransactionCommitsOnNoReadThatWasPutBack`, `TestCancelledRestoreRefusesNoIDs`, `TestABadSideFileCostsNoStoreAtACrashAsItsImportEnds` | They must pass, in the same scenes | Stricter |
| The ledger's checker | It orders one machine's processes by their clock, and judges reads a round later | Stricter. The old rule stays, and the last rounds are still judged |
| The simulator's checker, `TestDrainHandsEveryLeaseOff` | A replacement that failed for a conflict excuses no later `span_busy`. The drain has 5 s | Stricter |
| `TestCSVHasEveryFieldThatJSONHas`, `TestImportThatTheClustersOwnTablesLostIsReportedIfItMayBeInPart`, `TestJavasHabits`, `TestPythonsHabits` and its `alarm` | More cases | Stricter |
| `TestStatusNamesAnAbsentVoucher`, `TestRestoreLeavesOutcomesUnknownButIsNoLoss`, `TestEveryQueryOfADamagedBackupAnswersWhollyOrFails`, `TestNoShortHistoryWithOneOldDiskLosesAWrite` | A new message, a new function, shared code, a logged count | As strict |
| The planted bugs of early vouching, unvalidated reads, a recovered range's reads and an import's unchanged keys | They follow moved code | As strict. All four were run again, and are caught |
| `bubble.Test`, `test/planted` with `TestFailuresThatBiteAtScaleAreCaught` | A failed test awaits its goroutines. A bug's tests are built once | As strict: a catch still takes a failed test |
| `storetest`, `startCluster`, `program` | More options | The defaults stay |
| `stopThird`, changed later ([1979](1979-scene-lost-its-holder.md)) | It places the leases again after the stop | As strict, by a reading of the helper and its own file. Its tests no longer meet a follower or a failover by chance |
| The fault suite's checker ([2000](2000-checker-missed-a-leap-of-the-clock.md)) | It follows leaps of the wall clock | The same without a leap. The reader's three objections (T4, leaps back, the bound of the past) were then met, with no further reading |
| `TestPlanAdvisesNoRevertOfAStandby`; Python's and Java's drivers and tests of a position | It must pass; they take one more argument | No second reader. No check changed |
