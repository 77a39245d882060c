# What the code assumes of its libraries and of itself

A second reader went through the product's code at 83767dd beside the source of Pebble, etcd Raft, gRPC and
minio-go and the documentation of S3, and then the changes to storage, leases, commits and jobs up to ea9e628.
The last three bugs came from a third reading, of the manual's warnings. Each has a test that fails without its fix.

## Bugs

| What happened | The wrong assumption | Fix and test |
|---|---|---|
| An import from `s3://` committed `a=2500`, which neither version of the file held | That an object stays the same between a listing and the ranged reads that follow | Its ETag is compared at the end (1b1dcea). `TestBlobThatIsReplacedWhileItIsReadIsNotImported` |
| An object that was damaged on its way over plain HTTP was stored, and its put succeeded | That minio-go sends a checksum. It sends none by default, and Amazon's Object Lock also wants one | CRC-32C, which the blob server checks (99c52bc). `TestPutThatIsDamagedOnItsWayIsSentAgain` |
| An import stored U+FFFD in place of bytes that are malformed in the file's encoding | That the decoders of `x/text` fail on such bytes | Refused (5c34812). `TestTextThatIsMalformedInItsEncodingIsRefused` |
| `GetMany` returned half of a transaction, if the call outlasted `history` | That a key with no version was always absent. Its deletion may have been collected | The answer says how far back it holds (205f2a6). `TestGetManyIsOneSnapshotThoughADeletionIsCollectedMeanwhile` |
| One transaction within the 16 MiB limit, 8 million gets of a one-byte key, stopped its range for as long as we watched, 50 s | That a log entry is about as large as its request. This one outgrew a message's 128 MiB | Each read counts as at least 8 bytes (50e4e3a). `TestRepeatedGetsOfAShortKeyCountTowardsTheLimit` |
| A failure that named a long key lost its code | That a gRPC status may be of any size. Most libraries take 8 KiB of trailers | The message is cut (20f7bc2). `TestFailureThatNamesTheLongestKeyKeepsItsCode` |
| An import, restore, revert or backup that had succeeded exited 1, "nothing was applied" | That printing the result cannot fail | Exit code 4 (48a354d). `TestChangeThatCannotBePrintedIsNotReportedAsFailed` |
| A call under a caller's own ID was told `conflict`, and its earlier copy then committed. Shown only with a stand-in for the store | That all copies conflict if one does. One also conflicts because history has just moved past its reads | The call is barred first (38caba2). `TestRefusalAfterDoubtBarsOnlyThatCallOfAnOwnID` |
| In TypeScript, a function given to `update` threw because it missed an acknowledged write. Shown with a stand-in for a slow clock | That the commit checks every snapshot for freshness. A function that throws has no commit | Its reads are checked before its error is passed on. The client's test of a snapshot that was not fresh |
| The same `conflict` reached thin clients, whose earlier copy no node knows of. TypeScript's `update` would have run its function again | That barring a call covers copies sent through another node | The end of history is `not_covered`, so a conflict holds for every copy. `TestReadsFromBeforeHistoryAreNoConflict` |
| `init` on a lost disk founded a second, empty cluster if the other nodes were off. The manual only warned of it | That a silent node has no cluster | Another listed node must answer first. `TestInitOnALoneEmptyDiskFoundsNoSecondCluster` |
| `backup list` ended at a lost manifest with a warning and exit code 0, so a script took an old link for the last | That someone reads the warning | Exit code 1. `TestBackupCommands` |

The cores of leases, commits, imports and chains gave none. All of these lie at an edge: a library's default, a limit,
a path of failure, or the end of history.

## Read and found sound

| Subject | What was checked |
|---|---|
| Pebble | With its own log off, a replica's progress never becomes durable ahead of its rows, also across ingestion and excision. Large batches, the comparer's order, bounds, and `NextPrefix`. A time filter can hide a deletion, which brings back only rows that the export ignores |
| Raft | Nothing is acknowledged or applied before it is stable. Hard state, joint changes, transfers, and the reply that follows a snapshot |
| gRPC | No call is retried behind our back. Limits on messages. A `Txn` call that breaks is documented as unknown |
| S3 | 409 is retried; after 412 the object is read back, so a put whose reply was lost is recognised. Listings page, resume, and fail when cancelled. A 404 that is not S3's does not mean absent. Short ranges are damage. Nothing is multipart |
| An aborted import's rows | Every read, export, snapshot, merged link, base, restore and revert, across splits, merges, collection and overlapping imports |
| An import over many nodes | Each input counts from one pile, a changed input is refused, and the parts' counts must add up to the rows read |
| A range changing hands | Floors, prepared parts, outcomes and their horizon across handoff, failover, split, merge, snapshot and `recover` |
| Shortcuts | Gets answered from the cache on a stream's reader, exports that skip an idle range, an import's file that outlives its applied index in a crash, and small ranges replaced by a batch |

## Left as it is

- Nothing was run against Amazon itself. The independent server in the tests is versitygw.
- A backup is not read back, and expiry deletes the links beneath a base without reading that back. A server that
  ignores the checksum, or damages an object later, is found out by `backup verify`.
- `init` still founds a second cluster if two listed nodes have empty disks and all the others are off.
- A proxy that answers a listing with 200 and some other well-formed XML makes the directory look empty.
- S3's directory buckets do not list in order, and are not supported.
