# The manual's caveats

A model read the warnings, limits and known issues of the README and `docs/`, twice, and asked of each: can confirmed data be lost here, or an answer be wrong, and does the text say so?
The first reading found two bugs: [176](../bugs/176-lost-abort-with-storage-down.md) and [177](../bugs/177-position-on-a-millisecond.md).

The second, of protocol 5's manual, took the pages for users and operators whole. In those on formats, placement, patterns, tests and figures it took each line with "but", "unless", "may", "except", "limit", "lost", "wrong" or the like.
It found no new bug in the program. Only the pipe and the last row below were tried on a cluster; the rest is from reading.

## Words that were too mild

Each page now says what the last column does.

| Page | It said | What happens |
|---|---|---|
| Integrity | The odd replica "can hold the lease" | Clients, feeds and backups get its wrong rows until the finding, and [no longer](../bugs/1190-odd-replica-keeps-its-lease.md) if another replica can serve. Sound memory was missing from the assumptions |
| Guarantees | A machine resumed with its memory "counts as sound" | That one machine can serve old values and lose writes |
| Guarantees, log format | An only replica "has nobody to vouch for it"; a bad last frame is "dropped"; nodes "cannot tell a copy" | Acknowledged writes are lost with no error |
| Guarantees | Abandoning or replacing a disk "assumes" that no other is old | The same, if one is |
| Guarantees, bulk changes | With clocks ahead, things "go early"; after all disks go back, old schedules "run" | Live rows are purged, and history and backups deleted |
| Guarantees | A stopped clock "breaks this" | A stale read |
| Known issues, placement | A range with two replicas in a lost zone "stops"; it "needs `recover`" | Acknowledged writes can be lost |
| Deployment | Of an old store, "or remove it" | It may be the only copy of acknowledged writes |
| Deployment | `--assume-new` "goes on"; naming the cluster "is the only guard" | Reads and writes go to another cluster |
| Imports | A dead producer's pipe "ends in the same way" | Part of the input commits, and `--replace-span` deletes the rest |
| Imports | After all disks go back, an import "goes on" | One that was aborted can commit |
| Changes | A cursor shows a loss "unless"; a bare time is not refused | The consumer keeps lost versions |
| Backups | Striping "adds no redundancy"; only `verify` finds damage "at once" | One server's files cost the backup; listed times may not restore |
| Several | An own ID "counts as new"; a restore "brings no outcomes" | A repeat applies twice. The runbook advised repeats without that condition |
| Command line, bulk changes | After a revert or a restore in place, outcomes "stay" | A repeat reports success and writes nothing |

Two of these have been narrowed by code. A replica that is known to differ is refused the lease. And a copy that was made within 250 ms of both a range's second voter and the crash of all other nodes
went unnoticed. A test then showed it losing a write, and [it is fixed](../bugs/1181-copy-beside-a-second-voter.md).

## Why the others are no bugs

| Caveat | Why it is no bug |
|---|---|
| A holder whose monotonic clock stops may give a stale read | P5 states that assumption. To the holder, no time has passed |
| Most clocks that are ahead for over an hour make history, outcomes and old backups go early | No node can tell that from real time. The latest backup always stays, and a read of what is gone fails |
| A query, or a restore that cannot pin its links, fails if they expire; a marker is not signed; a released chain has `unproven` files | Each is a refusal or a report, and changes no answer |
| `recover` and `node abandon` can give up writes, and `recover` cannot see a node that is cut off | They are the operator's orders to go on without a disk, and say what that risks |
| An own ID counts as new after 25 hours, or after a restore that lacks its outcome | `txn status` says from when it knows |
| A pipe whose producer died looks finished, and a row of totals like any other | The input is the same as one that was meant. `--hold` is the guard |
| A cluster of one drops a damaged last frame of its log after a crash | That is what a torn write looks like, and P1 assumes that a disk keeps what it synced |
