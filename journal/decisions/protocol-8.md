# Protocol 8

## The problem

A large change had been written as part of protocol 7, and `901ef8be` was released without it. Its differences were read one by one, for what a node of that release would make of them.

| Change | Beside `901ef8be` | Now |
|---|---|---|
| A merged range records which keys a loss spared | It stops at the unknown field of a command | `SparedKeys` |
| An import sorts index entries in partitions of their own | Its worker takes entries for rows. A new worker with an old owner stages no entries, and is refused | `EntriesApart`. Until then each partition stages its own |
| Five voters for the tables among nodes without zones | It takes two away again, without end | `FiveVotersWithoutZones` |
| An heir's poll names its order | It seems to ignore that, by reading | `PollsNameOrders` all the same, since this is an election |
| Credit for reads; `awaits_index`; a stuck store's note | It ignores the first two, and takes the third for a deaf store's | No gate is needed |
| Smaller indexes of tables | They are only in memory | None |

An import saves its choice in its checkpoint. Asking for the version at each start would be simpler, but the job can pass to a node that has yet to hear of the new version. That one would never derive the entries of the rows that are done.

## Which releases work beside it

Protocol 6 stays the oldest, so that a cluster of `7f87533c` need not pass through `901ef8be` and its [loss of rows](../bugs/4001-ingest-cuts-out-merged-rows.md).
`TestRollingUpgradeFromReleasedProgram` goes forth, back and forth from each of the two, under load. `TestImportUnderAnIndexBesideAReleasedProgram` imports through each node of a mixed cluster.
