# 264. An import waits for any undecided part in its range (partly open)

**How it showed.** Found by an independent tester. Two of five nodes were killed under transactions across two ranges, and served ranges kept parts whose anchors had no majority.
In those, `import run`, `import commit` and `restore` of other keys waited out a timeout of 20 s, and said "no node answered". No answer was wrong, and all jobs ended once the nodes were back.

## The message (fixed)

**Cause.** The wait for a job is a series of short calls, and it reported only the last, which the deadline had cut off. A read that waited for the part said that its node "has not answered".

**Fix.** The wait says that the job was unfinished, if a node has said so in the last 2 s. Other calls about jobs give their last error and no guess. A request that is still at a node says what it may be waiting for.

**Test.** `TestCallsThatWaitForAStrandedPartBlameNoSilence`.

## The wait (open)

**Cause.** `drained` waits for every earlier intent of the range, whatever its keys, at INGEST, RECONCILE and PROMISE.

**What was tried.** Two versions that wait only for intents that write keys of the import's span. Both end the delay, and each hazard got a test.

| Hazard | Test | Result |
|---|---|---|
| A part has only read one of the import's keys | `TestImportWaitsForAPartThatOnlyReadItsKey` | Both vote while that part can still commit above the vote. Counting reads too should mend that |
| A part commits at the import's position, and `makeWay` moves that away from rows that are there | `TestPartOfOtherKeysLeavesAnImportItsRows` | The first version does so. The test shows no wrong row, but the rows then lie at no position that RECONCILE is told of |
| The import does not make way, and its span later grows over the part's key | `TestImportThatGrowsOverAPartsKeyLeavesItsVersion` | The second version does so, and **loses the committed write**: a hidden row takes its key and timestamp |

**Why it is open.** A sound version needs a range to record that an import has rows, and then to refuse a wider span. That changes the stored state, and needs a cluster version, since a holder of
the last release would still make way. A part between the import's keys would hold it up all the same. That was judged too much risk for a delay that lasts only while a range has no majority.

**Test.** `TestImportDoesNotWaitForAPartOfOtherKeys`, expected to fail. It withholds the part's outcome, and kills no anchor.
