# Proving that a link may extend its parent

With all disks put back to an earlier moment, the next incremental extended the chain, and a restore brought back rows that the
cluster did not have. Nothing tied a link to the cluster but a name and a time.

The options were reasoned; only the last was built.

| Proof | Hole |
|---|---|
| The cluster's tables hold the parent's hash | They are one range. `recover`, or old disks under some ranges only, leaves them intact |
| Export the parent's period again, and compare | Doubles the work, and an empty parent matches any older state |
| Look up each range's newest backed-up version | Needs a key for each range in every link. A collected deletion looks like a lost one |
| A range knows that it served nothing between its last ceiling and its next lease | Ceilings run ahead of reads, so a put-back to just before a link's end passes |
| The manifest remembers each store's log position | One replaced disk, which is routine, would cost a full backup |
| Each range records each link in its own log | One entry a range and link, also for idle ranges |

The record lies behind every version that the link gets, and raises the floor to the link's end. A log loses only a suffix, so
whatever loses such a version loses the record, and no clock matters. Idle ranges could be spared if each link said, for each
span, which link last had writes there. That is a map of 60,000 entries in every link, to save at most 0.03 of a core on a node
with 1,500 replicas ([measured](continuous-backup.md#cost)).

## What is easy to miss

| Hole | Closed by |
|---|---|
| A high-water time instead of exact ends: a slow rival could raise it in a range that was put back | A link is known by its exact end |
| The job comes back with the disks, resumes, and has its link witnessed anew over receipts from the lost history | The draft is saved only once it is witnessed, and is never witnessed again. Each page of an export checks the record |
| That job is cancelled, with a checkpoint from before it published, and deletes the link's objects | Undoing always looks for the link first |
| A merge with a range outside the chain's scope would lose the record, or lend it | Records carry their keys |
| A rival's links have pushed the parent's record out | That is looked for before anything is called lost |
| Only the import ledger is older, so a link has rows of an import that it does not list | Exports report the imports that they met |

## A new chain, or only the affected spans again

Introducing the affected spans would restore exactly too, and cost less after a small `recover`. But `backup history` and `backup changes`
would run from the lost history into the new one, with no version that undoes the lost writes. A new chain that starts one
nanosecond later makes both stop there. Chains of the first release have no records, so each is followed by one full backup.

## Checking a chain at a bounded cost

Reading 40 TB back for every link is out of the question, and a random sample would almost never meet one lost object. But a manifest
has its objects' total size, and one request lists 4 GB of them. So one cursor lists and another reads, each on a budget that grows with the time
since the last link. The check runs before the link, so that `backup create` cannot succeed on a chain that it then finds broken.

## A wrong guess

Witnessing was made a read at the link's end, like an export. The cluster's own tables keep an hour of history and no backup holds it, so any
backup that took longer failed at its last step. No test of mine ran that long. The simulation, where history lasts seconds, failed 4 seeds of 80.
