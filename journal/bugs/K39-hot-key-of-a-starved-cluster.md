# K39. A hot key's calls wait long in a starved cluster

**Found by** drills, as [bug 80](080-long-calls.md). **Open,** with no test of its own.

**How it shows.** Six nodes, a standby and their clients shared four cores of a crowded machine. Transactions on the hottest keys waited 5 to 7 s while the cluster was healthy.

**Traced.** A build logged every turn at a lock that others waited for. The hottest key was locked for about three quarters of the run. Most turns took 25 to 80 ms.
Locks that ran out were a fifth of that time, and the rest were given back by their owners. So the wait is mostly the queue's length times a turn, again for each run of a transaction.

**Tried.** Two causes of repeated runs are fixed: [K43](K43-handoff-failed-a-hot-keys-queue.md) and [K44](K44-backlog-broke-its-own-chain.md). One run with both still had a wait of 7.0 s.
