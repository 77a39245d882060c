# 1231. Reads queue before a busy node whose link turns slow

**How it showed.** On [the fleet](../measurements/fleet-main-job.md), 100 ms more on a node's link made reads wait for 5.8 s, until it gave its leases away. The node itself answered nearly all within 0.7 s.

**Likely cause, not confirmed.** A longer round trip needs more credit for the same rate, and transactions that have begun go before new reads.

**Open,** as a [known issue](../../docs/reference/known-issues.md).

**Tests.** In the simulator, one handle sends a node 5,000 requests a second for 1.5 s, 30% of them transactions. `TestReadsAmongTransactionsTakeFewRoundTripsOverASlowLink` is expected to fail:
in 30 runs its slowest read took 0.63 to 1.25 s, against a limit of 0.25. Without the delay, in `TestReadsAmongTransactionsAreQuickOverAQuickLink`, it takes 5 ms.

They show that reads wait for many round trips, and not why. They reproduce neither the 5.8 s nor the lease moves that end it. Their share of transactions is raised for a wide margin:
in two runs each, so short a load gave 0.35 s with 7%, and 0.28 and 0.40 s with reads alone. So transactions are not the whole cause.

**Closed.** Hedged reads go to a follower. Without them, [permits](../decisions/permits.md) move the wanted leases as soon as the link turns slow, and the test passes either way.
On 30 machines the slowest write then waited 0.78 s.
