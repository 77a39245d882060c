# 3102. A node that a failover overloads can stay overloaded (open)

**How it showed.** [Thirty servers](../measurements/fleet-last-runs.md#the-full-rate) had carried 1.73 M requests/s for 335 s when one lost its power. Another, which had had a seventh of its cores idle, took 528 of its leases, and never caught up.
Its commits came to take three minutes, and up to 800 of its ranges went unserved. Calls for it filled the clients, and the whole fleet fell to an eighth of the rate. We stopped the run five minutes after the cut. The same fault at half the rate cost nothing lasting.

**Cause,** as far as its metrics and one profile show. It was not reproduced.

- Its credit for commits stayed at [the floor of 32](3000-slow-followers-stopped-all-commits.md) for over a minute, at 4 to 60 times its target load. A call also gives its credit back after 0.4 s, so late calls kept coming.
- Each call that waits has a goroutine and tries again. In the end those took 38% of the node's CPU, the collector 16% with the heap at its limit, and the store's loops 4%. The loops' inboxes overflowed.
- A node that uses more CPU than its peers counts as busy and not as slow. Balance goes by the requests that it serves, which fell. It was found slow after 275 s, when it had 136 leases left.

**Fix.** None yet. The loops need CPU before waiting calls do, a node should refuse new commits while its loops are seconds behind, and such a node should count as slow however busy it is.

**Test.** `TestNodeThatStaysSwampedGivesItsLeasesAway` is expected to fail. It covers only the last of the three.
