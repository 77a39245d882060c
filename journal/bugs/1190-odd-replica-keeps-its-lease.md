# 1190. A replica that was known to be wrong kept its lease

**How it showed.** In a [reading of the manual's caveats](../measurements/caveats.md). A test then read a wrong value from a replica that `status` already named.

**Cause.** A finding was only a row for `status`. Neither the replica nor its leader heard of it.

**Fix.** The comparison tells the store, which keeps the keys in its log. A replica with any of them hands its lease on, says so in each backing, campaigns last, and steps down once if it is elected.
[The manual](../../docs/reference/cluster.md#comparing-replicas) lists what can still be served wrongly.

**Not chosen.** None of these was built.

| Option | Why not |
|---|---|
| Treat it as damaged | It would take a copy, which destroys the evidence, and the only right rows if the majority is wrong |
| Have each node read the table of findings | A restarted node could be elected before it had read them |
| Never let it lead | With the holder lost and the longest log here, no other replica could be elected |
| Never let it serve | Findings about different keys can make all three replicas of a range odd |

**Tests.** `TestAReplicaThatDiffersIsFoundNamedAndRepaired`, `TestOnlyAStandingMajorityKeepsALeaseFromAReplica`, and those in `internal/ranges/store/odd_test.go`.
