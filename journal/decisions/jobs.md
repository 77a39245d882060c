# Jobs: one roster row, and undo that can say "too late"

**Problem.** Some node must notice an abandoned job within seconds, at a cost that grows neither with
finished jobs nor with nodes. A cancel must never undo a job that has taken effect.

## Finding abandoned jobs

These were reasoned, not measured.

| Option | Idle cost |
|---|---|
| Scan the job table | Grows with every job ever run |
| Scan a table of unfinished jobs | Grows with its deletions and renewals until they are collected |
| **One row that lists unfinished jobs** | One point read |

At first the row also carried progress, so a node renewed and reported all its jobs in one transaction a second,
and a large checkpoint was not rewritten for a progress bar. The price is that all changes to jobs queue
on one key, and a limit of 256 unfinished jobs.

Each node reads the roster at random gaps around (nodes ÷ 4) seconds, so the cluster reads it four times
a second at any size. Naming a few watchers would have needed a rule for when those are cut off.

With real processes, a job whose node was stopped with SIGSTOP was adopted and undone within 5.1 s of its
creation, of which 3 s is the claim.

## Claims left the roster

With 200 imports at once, renewals queued for the roster behind 400 submissions and endings, and claims lapsed while their owners
lived. A node now renews, and reports progress, in a row that only it writes. Adoption reads that row in its transaction. All the changes that wait on
one node share a transaction, so the roster's queue is no longer than the cluster is large.

| Not built | Why |
|---|---|
| A row for each claim | The scan grows with every job that ended in the last 25 hours |
| Asking the owner | One that cannot reach the tables would keep its jobs for ever |

If the tables themselves were away, all claims lapse together. So a node that sees one about to lapse looks again a second later.

An heir needs the input again if it was streamed to the owner, so such a claim lasts 20 s. The caller then sends it to the same job
([bug 1301](../bugs/1301-abort-ran-again.md)). For a pipe it keeps the rows in a temporary file. Handing the sorted rows to a peer at SIGTERM would not have moved the stream, nor helped with a crash.

## Jobs that stand still

A claim shows that a node lives, not that its job moves. So the manager puts a watcher in each job's context, which the layers that retry tell of their failures. Ten seconds of failures are a problem in `status`.
Only getting further than before in some step ends that, or a retry that succeeds, so a job that keeps starting over cannot look busy.

Silence alone is a note. A job may be waiting for a slow pipe or for its turn, and scripts stop at an unhealthy cluster. Nor does silence move a job: its next owner would wait for the same range or server.
A job moves when another node is seen to succeed where its owner fails.

## Whose clock

Claims were first timed by each node's own clock. The fault suite moved one node's clock an hour ahead. That node saw
every claim as lapsed, adopted a healthy backup with a claim that ended an hour later, and was killed, so nobody could
adopt the job. Claims, schedules, pins and holds now use the timestamp at which the system range's holder served the
read. A holder stops serving when its peers disagree with its clock.

## Cancel against commit

The first sketch had a "seal" in the job's record, after which cancels were ignored. That makes two
places decide an import, the record and the ledger, and a paused owner can still reach the ledger after
its successor has given up. Now only the ledger decides. A cancel or a failure leads to `Undo`, which
tries the abort's compare-and-set. If the commit won, `Undo` says so, and the job can only succeed.

A cancel is passed to the owner through the roster, which takes up to a second. Taking the job over
would be quicker, but would run `Undo` beside a `Run` that has not yet heard of it.
