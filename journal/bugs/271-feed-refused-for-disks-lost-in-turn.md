# 271. A feed is refused after an old disk and a later lost one, though nothing was lost

**Open.** It is a cost of the fix of [bug 215](215-feed-position-moments-after-a-copy.md).

**How it shows.** Seed 70437 of the simulator failed once, in its last read of the changes. One node's old disk was admitted by a range and then replaced, and another node lost its disk later.
A position from before both fails with `not_covered`. A feed that checks its position between the two goes on.

**Cause.** F5 counts a store that lacks a position together with any other that is lacking or gone. It does not know that they were lost in turn, which R6 survives.

**Why it stays.** A real loss can leave the same receipt, rows and members: several disks go back together, and all but one die before their lineages are kept anywhere.
`TestPositionIsRefusedThoughOnlyOneOfTheDisksThatWentBackLeftARow` has that, and a false resume is far worse than a false refusal.

| Considered | Why not |
|---|---|
| Stores that are gone do not count | Tried. The refusal ends, but that test of a real loss fails |
| Only those count that were given up before the old disk was | A store can die long before it is given up |
| A third voter that has its position clears the others | The position is its log's end, which may not have held the version yet |
| Every store records each life that it has outlived | It takes a new record, and a write by all stores at each replacement. Disks that are lost close together would still be refused |
| The old disk records its peers as soon as all its replicas are vouched for, and not 2 s later | That shortens the window, but the second disk can still die between two ranges' vouching. One of those may then really lose a write, and the feed cannot tell which it read |

**Tried, and worth finishing.** `Table.Record` can watch its peers while its first write still waits, and not after it. The staged case then resumes, and the real loss is still refused, in two runs of each.
It only narrows the window. It is not in the product, since the test of the simulator's excuse needs a refusal, and no scene has been written for the narrower window.

**What changed.** The refusal now also names the nodes whose disks are gone. The simulator excuses it only if it names two disks or more, all of machines that lost one.
The load then resumes a nanosecond earlier, so the whole feed is still checked against the history.

**Tests.** `TestPositionResumesAfterOneOldDiskAndALaterLostOne` passes, and `TestPositionResumesAfterOneOldDiskAndAnotherLostMomentsLater` is expected to fail. `TestLoadExcusesOnlyARefusalForDisksThatWereLost` bounds the excuse.
