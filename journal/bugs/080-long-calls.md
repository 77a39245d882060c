# 80. Long calls that were never traced (partly open)

Found by review, and in the run of two terabytes. We tried each on real processes that shared one core with busy loops.

| Seen | Now |
|---|---|
| Only 128 keys kept a place in the commit queue | Fixed with [bug 74](074-large-commit-beside-locks.md) |
| 20 s with no commit beside promised imports, with the CPU full | Reproduced as 4.7 to 12.5 s, with 64 callers that each wrote 30 ranges; with no imports it was 2.7 s. Open |
| Hot keys that wait for minutes in a starved cluster | Reproduced, and open |
| Waits of 6.9 s during an abort among two terabytes | Not reproduced, and so not traced. An abort of a million rows among as many live ones took 14 s, and the slowest request 0.27 s. All data fitted in memory |
| One import that failed with `conflict`, on changed code amid a restart | [Bug 187](187-submission-failed-with-conflict.md) fits it, but that run cannot be repeated to prove it |

## Open

**Beside imports.** The gaps lie around an import's commit: its keys wait for that, and then every transaction that read one runs again, all at once.
Each then made some tens of attempts, which a starved cluster paid for in seconds. No call failed. [Bug 203](203-lost-attempt-kept-its-parts.md) made each slower, and is fixed; the run beside imports was not repeated since. We thought that fewer attempts would need older transactions to abort younger ones, which was not tried, or parts to be prepared in order.
[Bookings](911-many-attempts.md) have since ended those attempts. Rough drafts of the second idea, which changed only the coordinator, did worse in that test and were dropped. Each ran twice:

| Parts are prepared | Commits in 10 s | Attempts made again |
|---|---|---|
| All at once, as now | 35, 38 | 900, 928 |
| In key order after a lost attempt, and only the first may wait | 15, 10 | 12,510, 9,563 |
| The same, and each may wait | 11, 8 | 18,129, 9,424 |
| Always in key order, and each may wait | 6, 1 | 399, 503 |

Fifteen parts in a row take fifteen round trips, for which the first keys are held. Why two drafts made so many more attempts was not traced.

**A hot key.** With 160 callers on six nodes, it made 45 commits a second and the longest wait was 8.5 s. On 24 nodes, whose leases kept lapsing, it made five, and that was 46 s. With four times the busy loops it made under one, and most calls ran out of their 70 s.
Where the calls ended, the median wait was about the queue's length times a turn, so we saw no sign of a waiter being passed over. `TestHotKeyOfASlowClusterIsServedInTurn` holds a slow cluster to that. Only more CPU or fewer callers would shorten it.
