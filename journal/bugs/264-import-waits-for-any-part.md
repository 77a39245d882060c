# 264. An import waits for any undecided part in its range

**How it showed.** Found by an independent trial. Two of five nodes were killed under transactions across two ranges, and served ranges kept parts whose anchors had no majority.
In those, `import run`, `import commit` and `restore` of other keys waited out a timeout of 20 s, and said "no node answered". No answer was wrong, and all jobs ended once the nodes were back.

## The message (fixed)

**Cause.** The wait for a job is a series of short calls, and it reported only the last, which the deadline had cut off. A read that waited for the part said that its node "has not answered".

**Fix.** The wait says that the job was unfinished, if a node has said so in the last 2 s. Other calls about jobs give their last error and no guess. A request that is still at a node says what it may be waiting for.

**Test.** `TestCallsThatWaitForAStrandedPartBlameNoSilence`.

## The wait (fixed)

**Cause.** `drained` waited for every earlier intent of the range, whatever its keys, at INGEST, RECONCILE and PROMISE.

**What failed.** Two versions that simply waited only for intents that write keys of the import's span. Each hazard got a test.

| Hazard | Test | Result |
|---|---|---|
| A part has only read one of the import's keys | `TestImportWaitsForAPartThatOnlyReadItsKey` | Both voted while that part could still commit above the vote |
| A part commits at the import's position, and `makeWay` moves that away from rows that are there | `TestPartOfOtherKeysLeavesAnImportItsRows` | The first did so, and the rows then lay at no position that RECONCILE is told of |
| The import does not make way, and its span later grows over the part's key | `TestImportThatGrowsOverAPartsKeyLeavesItsVersion` | The second did so, and **lost the committed write**: a hidden row took its key and timestamp |

**Fix (I14).** An import still waits, until every earlier part is out of reach, which takes 3.5 s or more, and reads and writes none of its span. The range then records that it has gone ahead.
From then on its position stays, and it grows over such a part's keys only once the part is gone. If the part committed at that very position, it may not grow there at all, and the job fails.
Going ahead at once would expose every import to that failure, to save milliseconds. A cluster version guards the record.

**Tests.** `TestImportDoesNotWaitForAPartOfOtherKeys`, `TestImportThatWentAheadKeepsOffThePartsKeys`, `TestImportWaitsForAStrandedPartOfItsKeys`, and with whole nodes `TestImportsAndRestoresOfOtherKeysGoOnBesideAStrandedPart`.

## The split (fixed)

**Cause.** A part was one record, so a split between its keys waited for it, and a large import waits for its splits.

**Fix (X16).** Once the part is out of reach, one command stores its two halves, and the split goes on. They are what the coordinator would have prepared had the split come first.

| Not taken | Why |
|---|---|
| The import does without those splits | One range would take all its rows |
| Each half asks the anchor by itself | The anchor forgets a commit once the parts that it lists are resolved. The other half would then be told that the attempt is barred, and drop committed writes |
| Dividing at once | Nearly every part is gone in milliseconds, and a divided one needs both ranges to be written |

The scans by which a job finds empty ranges and their bounds waited for the part too. They now pass it, since nothing rests on their rows.

**Limit.** A part within an import's span holds that import up, whether or not the import has that key. Its rows could share a timestamp with the part's (I14).

**Tests.** `TestSplitDoesNotWaitForAStrandedPart`, `TestDividedPartKeepsItsLocksAndIsWrittenWhole`, `TestDividedPartIsNotResolvedBeforeItsPieces`, and with whole nodes `TestSplitGoesOnBetweenTheKeysOfAStrandedPart` and `TestLargeImportGoesOnBetweenTheKeysOfAStrandedPart`.
