# Fresh reads across ranges

## The problem

A read must see every commit acknowledged before it began (P5). One range is easy: its holder picks a
timestamp above everything it has committed. A read of several ranges needs one timestamp for all, and the
first holder's can lie below a commit that a holder with a faster clock has just acknowledged.
`TestReadsAcrossRangesAreFresh` shows it with clocks 125 ms apart: a scan that keeps its first page's
timestamp returns the old value of a key in its second range.

A client cannot tell beforehand whether its keys share a range, and within one range freshness must not
depend on clocks at all. So a window of "the read timestamp plus the offset bound" would be too weak even
for a transaction that turns out to be local.

## Options

| Option | Cost | Needs clocks | Used |
|---|---|---|---|
| Take a timestamp one offset bound ahead, and wait for it | 250 ms on every read | Yes | As the last resort |
| A timestamp service | One more round trip, and a single point on the request path | No | No |
| Treat newer versions within the offset bound as uncertain | Nothing, unless one is met | Yes | No |
| Treat every newer version as uncertain | The same, but a slow transaction meets more | No | In transactions |
| Ask each holder for a timestamp first, and take the highest | One parallel round of requests | No | In scans |
| Read all keys at present, then again those read too early | A second round for a few keys | No | In `GetMany` |

The first three were ruled out by reasoning, not built.

**Transactions** take their timestamp from the first read, so the common one-read transaction pays nothing.
A later read that meets a newer version checks that the earlier reads still hold and moves up, or fails with
a conflict. The function never sees a mixed snapshot. For a transaction that writes, an unbounded window costs
little: its commit validates its reads up to the present anyway, so a stale read would only fail later.

The move is to the holder's present, not to just above the version that was met. That one could be overtaken
again, for ever on a hot key, and a scan would have to check all its earlier pages once for each page. A read
of the present settles the rest of that range at once.

An unbounded window alone can starve a reader. So the next run asks the holders of everything that the last
one tried to read, and starts at the highest answer. Those keys are then certain, and a function that reads
the same keys ends on its second run, still without clocks. One that reads new keys every time gets a
timestamp that is fresh everywhere on its fifth. `TestViewEndsUnderConstantChange` checks both counts, and does
not end if either step is removed. Locking reads stay uncertain, since a lock on a stale value is no use.

**Scans** stream, so they cannot move up after the first row. The first page is read at present. If the span
or the limit ends within that range, which is the ledger's timeline request, the scan goes on from there.
Otherwise it drops the page, asks every holder, and starts again.

## Measured

`go test -run - -bench . -cpu 8 -count 3 ./internal/client/kv`: three nodes in the benchmark's process, on in-memory
disks and loopback, on a 32-core Xeon virtual machine that other work kept at a load of about 20. Only figures
in one row are comparable. Medians of three.

| Scan, one row a range | At a given timestamp | At present |
|---|---|---|
| 1 range | 0.20 ms | 0.19 ms |
| 4 ranges, first version | 0.91 ms | 4.6 ms |
| 4 ranges | 0.85 ms | 1.5 ms |
| 64 ranges | 19 ms | 18 ms, within the noise |

The first version listed the span's ranges from the directory, twice. That was most of the cost, and it put one
range on the path of every such scan and refresh. The cache is enough, because each answer names where its
range ends.

The same run compared ways to increment one key from 32 goroutines:

| Way | Commits/s | Runs of the function for each commit |
|---|---|---|
| `Get`, with retries | 570 | 3.1 |
| `GetForUpdate` | 950 | 1.0 |
| One-shot `Add` | 14,300 | 1.0 |

## What went wrong

- **A test that passed without its guard.** With the scan's round of requests removed, the freshness test
  failed in one run and passed in another. The first guess was that messages from the fast node raised the slow
  node's clock before the scan arrived. Delaying them caught the missing guard in only 5 of 8 runs. Moving both
  leases by way of a third node, so that the balancer leaves them where the test put them, made it 16 of 16.
- **Rows fetched but not yet seen.** A scan that stops early should count only the rows it passed. But if the
  loop's body reads another key and moves the snapshot up, the rest of the fetched page is stale and unchecked.
  So the whole page counts as read until the scan stops, and is trimmed then
  (`TestReadInsideScanKeepsOneSnapshot`).
- **Merged reads kept their locks.** A commit gives back the locks that its reads name. Merging a locked key into
  a scanned span hid it, which would have cost the next transaction the lock's full 100 ms
  (`TestEveryEndGivesLocksBack`).
- **A repeat differed from the first answer.** Counters came back without a timestamp the first time, and with
  one when read back from history after a repeat. `TestOwnIDKeepsItsFirstOutcome` found it.

## Limits

A scan reads its ranges one after another; only a fingerprint reads them in parallel. A scan with a small limit
over a wide span asks every holder in the span if its first page does not meet the limit.
