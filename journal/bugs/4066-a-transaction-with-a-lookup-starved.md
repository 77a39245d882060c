# 4066. A transaction with a lookup starved

**Found by** three independent testers.

**How it showed.** An `Update` that looked up ten rows never committed while another caller kept writing one of them. In TypeScript, one that looked anything up starved at any busy key that it read afterwards.

**Cause.** A lookup took no locks, however often its transaction had lost. And `/v1/lock` refused a lookup among its reads, so the run kept its old snapshot.

**Fix.** From the run that locks all its reads on, the node that reads a page locks the entries that it passes. The transaction then locks the page's rows itself, and reads the page again if one has changed. A Go client reaches no entry, so it renews and releases those locks through a node. `/v1/lock` locks a `lookup`, and refreshes those among its `reads`.

A commit that names a `lock_owner` may have a page from before its read timestamp. Checking that page from its own time was rejected: a repeat of a commit that had applied could then have been told of a conflict.

**Tests.** `TestUpdateWithALookupGetsThroughBesideWriters`, `TestFailedRunUnlocksItsLookup`, `TestLockCarriesALookupAlongOnlyWhileItHolds`, and one in TypeScript's `contention.test.ts`.

**Cost.** Such a run makes one more request for each row that it finds, and holds up the writers of those. `/v1/lock` takes lookups from cluster version 8 on.
