# K43. A hot key's transactions waited tens of seconds while its lease kept moving

**Found by** a run on the fleet, as [bug 1131](1131-lease-moves-fail-a-hot-keys-commits.md), which has a fix that failed.

**Cause.** A handoff dropped the key's queue of commits. Each had read the one before, so most of them conflicted, and their second runs each took the lock alone.

**Fix.** The queue is emptied, not carried. A holder with such a key *closes* first: it grants no new locks, and hands off once the commits under way are proposed, or after 500 ms.
The key stands idle from then until the next holder serves. So the lease first stays for eight times as long as a commit across ranges takes, and a second at most. No message or command has changed.

Three simulated nodes had syncs of 60 ms, and 10 ms on each link. 24 handles sent 830 transactions a second for 14 s, a fifth across ranges. A move was ordered 0.1 s after the last had ended.

| Three runs each | Runs of a transaction | Median, s | Slowest, s | Slowest move, s |
|---|---|---|---|---|
| Before | 3.4 to 3.8 | 20 to 134 | Not done after 4 minutes | 0.5 to 1.2 |
| After | 1.00 | 0.7 to 0.8 | 1.4 to 1.6 | 1.7 to 2.4 |

**Cost.** Such a lease moves later, also from a node that is draining or slow: here about once a second, where it moved four times. A split or a failover still drops the queue, once.

**Test.** `TestLeaseMovesFailFewOfAHotKeysQueuedCommits`.
