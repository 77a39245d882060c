# The manual's caveats

A model read the warnings, limits and caveats of the README and `docs/` for hidden losses and wrong answers. Two were bugs: [176](176-lost-abort-with-storage-down.md) and
[177](177-position-on-a-millisecond.md). Those about old disks, a chain's lost end and what `recover` leaves in part are the README's known issues. These stay as they are:

| Caveat | Why it is no bug |
|---|---|
| A holder whose monotonic clock stops may give a stale read | P5 states that assumption. To the holder, no time has passed |
| Most clocks that are ahead for over an hour make history, outcomes and old backups go early | No node can tell that from real time. The latest backup always stays, and a read of what is gone fails |
| A query, or a restore that cannot pin its links, fails if they expire; a marker is not signed; a released chain has `unproven` files | Each is a refusal or a report, and changes no answer |
| `recover` and `node abandon` can give up writes, and `recover` cannot see a node that is cut off | They are the operator's orders to go on without a disk, and say what that risks |
| An own ID counts as new after 25 hours, or after a restore that lacks its outcome | `txn status` says from when it knows |
| A pipe whose producer died looks finished, and a row of totals like any other | The input is the same as one that was meant. `--hold` is the guard |
| A cluster of one drops a damaged last frame of its log after a crash | That is what a torn write looks like, and P1 assumes that a disk keeps what it synced |
