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

**Tried, and not kept.** Sparing only a store that is being sent shelved entries changed nothing (5.8 s): at this size the plain log still reaches back.
Repeating claims until every follower has applied keeps a turn that other ranges need. Having the balancer avoid any store after a slow refusal left leases twice as uneven in its model.

**Tests.** Those of `internal/ranges/store/backlog_test.go`, and `TestLeaseThatMustGoIsNotOfferedAgainToAStoreThatDidNotTakeIt`.
