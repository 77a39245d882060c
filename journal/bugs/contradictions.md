# Fifteen statements that disagreed

**Found by** a reading of the promises, the manual and the changelog against each other. Each was checked again later, against the manual and the code or its tests.

| No. | The disagreement | Now |
|---|---|---|
| 1 | A cure for a full disk was to remove `aside-N`, which can have the only copy of a write | `status` names such a one. The runbook says to move it, and not to delete it |
| 2 | An aborted import never comes back, or can once all disks go back | Product: an abort succeeds only once every backup URL has it ([K5](K5-abort-lost-with-all-disks.md)). With no URL nothing can tell, and the page on imports links to that assumption |
| 3 | A lost primary costs seconds, or an hour | The README says that it costs the writes since the last backup |
| 4 | `committed` and `aborted` are final, but `recover` breaks both | Product: nothing that was undone reads `committed`, and `--whole` keeps nothing that was aborted. A survivor's disk cannot tell what was aborted, so `--keep-partial` may keep that. Both pages now say so |
| 5 | Every covered time restores exactly, but not after `recover` | For `--whole` this is [bug 1953](1953-reverted-period-showed-halves.md). With `--keep-partial` the halves are the state that the operator chose, and a restore gives that state |
| 6 | A crash beside a clean stop needs no operator, or may wait | The wait is [bug 693](693-crash-in-a-change-of-voters.md). The runbook now links to the cases that wait |
| 7 | The design has three ways for one old disk to cost a write, and the guarantees more | The others are a range with one replica, and a node whose join list goes back too: [no program can notice those](121-disk-of-a-single-node.md). P9 now names its limits where it is stated. A running copy is [K1](K1-copy-beside-its-original.md) |
| 8 | Every node refuses a revoked certificate in 5 s, or only those in touch | Product: a node that is alone takes no clients. [K25](K25-node-that-missed-a-revocation.md) has the rest, and rule W4 now points to it |
| 9 | An abort is recorded at once, or in the background | Product: it is recorded before its call succeeds, as all pages now say |
| 10 | A bad block costs its ranges, or the store | The first is said of a block of rows, and the second of the store's own entries and its log. [K30](K30-bad-side-file-at-a-crash.md) is a case of the first that cost the store |
| 11 | Overload never fails a begun transaction, or fails its commit | Product: [bug 1952](1952-node-failed-a-commit-early.md). Only its deadline ends it, and P10 says so again |
| 12 | `Update` may have no outside effects, but the outbox sends from it | The client's page has the condition under which that is safe |
| 13 | Clocks that are ahead for under an hour delete nothing early, or only if that is under the age too | Both pages have both conditions |
| 14 | Upgrades take a node at a time, or stop all | Both say that it is a node at a time from one release to the next |
| 15 | A connection is closed only for another's need, or for its certificate too | The page on connections names both |
