# 1230. A robbed node is not found slow beside idle peers

**How it showed.** On [the fleet](../measurements/fleet-main-job.md), a node whose host took half of its time gave its leases away after 28 s, not 3. Requests waited for up to 26 s. Up to six other nodes were slow then.

**Likely cause.** Stolen time counts only if over half of the peers are at least half as busy, and robbed under a quarter as much. A slow peer has no leases, so it is nearly idle, and counts against.

**Open,** as a [known issue](../../docs/known-issues.md).

**Tests.** `TestRobbedNodeIsFoundWhileHalfOfItsPeersAreIdle` is expected to fail: with 7 of 14 peers slow and idle, the node is not found in 30 s. With 6 it is, in `TestRobbedNodeIsFoundWhileMostPeersAreBusy`.
They feed the rule made-up readings. So they show that it has this gap, and not that the fleet met it: six idle peers are enough only among twelve or fewer, or if others were robbed or less busy too. They do not reproduce the waits.
