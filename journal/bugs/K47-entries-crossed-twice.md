# K47 and K52. A lease move sends an import's rows twice

**Found by** a test that failed now and then, as [bug 1260](1260-lease-moves-send-rows-twice.md). **Open** for blocks.

**Entries (fixed).** A follower fetched the same entries from the old leader and the new at once. The second fetch now waits for the first, and then looks in the log.
It does not wait if its range needs this follower, since it may be the old leader's link that is slow. It costs such a follower up to 0.1 s.

**Blocks (open).** A node that gives its leases away drops what it has of up to six blocks.

| Tried | Result |
|---|---|
| One block at a time | It bounds the waste, and passes the test below. But a slow sender then holds up all others: 101 s for 1, in `TestSlowSenderHoldsUpNoOther` |

To take turns only on its own slow link, a node would have to tell that from slow senders before any block is in. It learns that only as it finds itself slow, which is when the leases go.
To keep them until the blocks are in would keep clients on the slow node. So a wait that clients feel would pay for bytes that they do not.

**Tests.** `TestEntryThatTwoLeadersAnnounceAtOnceCrossesOnce`, `TestRangeThatAwaitsAFollowerDoesNotWaitForItsOldLeadersLink`. `TestSlowLinkHasOneUnfinishedBlockAtATime` is expected to fail.
