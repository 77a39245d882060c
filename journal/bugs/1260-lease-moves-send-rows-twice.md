# 1260. A lease move sends an import's rows over a slow link twice

**How it showed.** `TestImportOverASlowLinkSendsEachByteOnce` failed once on a crowded machine: the slow node received 69.45 MB, against a limit of 69.43.
It then failed in 5 of 160 runs, of which five to ten at a time shared two or five cores. A build for those runs logged every fetch and every copy of a range, which explained the link's count to within about 1 MB in each.

**Cause.** The node's own fetches fill its link. After about 6 s it [finds itself slow](../decisions/slow-nodes.md), and gives its leases away. Up to twelve fetches share the link, so each block
takes 6 to 9 s, and often none is in by then. Such a node replicates nothing, and sends only the one block of its own task. Two kinds of bytes are wasted:

- **Blocks.** It fetched to their end the blocks that it was offered as holder, though it could no longer ingest them. The new holder did, and the same rows came again as log entries.
- **Entries.** When a lease moves, the old leader and the new both announce an entry. A follower looked in its log before it waited for its turn to fetch, and not after.
  And it keeps a queue for each peer, so both fetches can run at once.

| MB received: mean (most) | 67 runs in which it sent under 5 MB | The other 93 |
|---|---|---|
| Entries, the first time | 37.6 (50.5) | 26.0 (46.8) |
| Entries again | **2.4 (11.7)** | 0.6 (11.7) |
| Blocks | **11.8 (22.9), all wasted** | 9.8 (19.1), most in place of entries |
| Copies of ranges | 1.1 (7.5) | 1.0 (15.0) |
| Sorted rows, none of them twice | 3.7 (3.8) | 4.1 (11.3) |
| All | 56.6 (74) | 41.5 (74) |
| Runs that failed | 4 | 1 |

**The test's estimate is rough in both directions.** It counts the node's replicas once, after the import, and so misses those that balancing takes away before or adds afterwards. It takes all ranges as equal.
But it allows 12 MB of sorted rows, where the node mostly takes 3.7. To correct only what it misses would raise the limit in just the runs that waste most, so the test is unchanged.

**Cost.** Only the link's time: no row is lost or stored twice. A node fetches six blocks at once, so it wastes at most 24 MiB of them each time that it gives its leases away.

**Fix, in part.** A node gives up a block once another has the lease, and looks in its log again after the wait. The rest is a [known issue](../../docs/reference/known-issues.md).
With these changes none of 162 runs failed, and the worst received 1.40 times the estimate, against 1.67 without them and a limit of 1.5. But they save only a third of the waste in the first column, 9.5 MB against 14.2,
since most of a block has come when the lease leaves. To fetch blocks one after another over a slow link should save more, and was not tried.

**Tests.** `TestNodeStopsFetchingABlockOnceItsLeaseHasMoved` and `TestEntriesThatCameWhileTheirFetchWaitedDoNotCrossAgain`. [K47](K47-entries-crossed-twice.md) goes on from here.
