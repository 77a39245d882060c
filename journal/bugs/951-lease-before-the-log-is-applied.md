# 951. A lease went to a replica that had yet to apply its log

**How it showed.** `bench fullnode --rows 6000000 --duration 2m --rates 15000 --handles 4`, on five cores. Reads' p99 was 22 ms during the absence, and 15 s during the 46 s of the return.

**Cause.** A holder handed off to any follower that had the whole log and had applied the descriptor. A node that missed an import gets its entries much sooner than it applies them.
The holder had stopped by then, and nobody served the range until the new lease record was applied, behind all those entries.

**Fix.** Every move of a lease passes one check, whoever asked for it.

- A backing says what its sender has applied, no longer counting a slow entry that is under way. If that is short of the last heavy entry, the holder asks again before it hands off.
  It asks only while a move waits, so a follower that cannot apply costs an idle range nothing. A node of protocol 4 does not say, and gets leases as before.
- A store that is two seconds behind in one range is spared the leases of the others too, since its loops stall for up to half a second.
- After 500 ms the move is refused, if another replica could serve. A drain then turns to that one.
- A replica with a backlog campaigns last.

**Measured.** Alternating runs with `--rows 1800000 --seed 7`, ended after the return and so without the final audit. Other programs took 5 to 36% of the five cores meanwhile. No request failed in any.

| | The return, s | Reads' p99 meanwhile, s | Lease moves that failed, of about 40,000 |
|---|---|---|---|
| Before | 13, 11, 7 | 4.7, 4.7, 2.9 | 1,866; 1,044; 912 |
| Without sparing the store's other ranges | 7, 7, 5 | 0.38, 0.29, 0.14 | 1,101; 836; 900 |
| As it is | 7, 7, 5 | 0.22, 0.44, 0.03 | 1,651; 2,643; 1,005 |

So the gain from sparing other ranges is within the noise. It rests on a trace, in which handoffs to the returning node took 0.4 to 0.5 s in ranges with nothing left to apply.
A return from 0.3 GB of shelf, after three minutes, took 15 s with a p99 of 0.1 s.

**What remains is CPU.** Catching up is not paced by its cost, and here the nodes and the client share their cores. Three whole runs beside test suites had 0.9, 0.9 and 4.9 s, with every answer right and no failure.
In the last, handoffs between the two sound nodes were just as slow.

**Tried, and not kept.** Sparing only a store that is being sent shelved entries changed nothing (5.8 s): at this size the plain log still reaches back.
Repeating claims until every follower has applied keeps a turn that other ranges need. Having the balancer avoid any store after a slow refusal left leases twice as uneven in its model.

**Tests.** Those of `internal/ranges/store/backlog_test.go`, and `TestLeaseThatMustGoIsNotOfferedAgainToAStoreThatDidNotTakeIt`.
