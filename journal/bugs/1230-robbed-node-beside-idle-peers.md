# 1230. A robbed node is not found slow beside idle peers

**How it showed.** On [the fleet](../measurements/fleet-main-job.md), a node whose host took half of its time gave its leases away after 28 s, not 3. Requests waited for up to 26 s. Up to six other nodes were slow then.

**Likely cause.** Stolen time counts only if over half of the peers are at least half as busy, and robbed under a quarter as much. A slow peer has no leases, so it is nearly idle, and counts against.

**Fix (K45).** A slow peer that is only too idle to be compared is left out of the count. One that is robbed or late itself still counts against, so an evenly slow cluster sheds nothing.

**Cost.** More than half of the nodes can now be without leases for a while.

**Tests.** `TestRobbedNodeIsFoundWhileHalfOfItsPeersAreIdle` failed before: with 7 of 14 peers slow and idle, the node was not found in 30 s. With 6 it was, in `TestRobbedNodeIsFoundWhileMostPeersAreBusy`.
They feed the rule made-up readings. So they show that it had this gap, and not that the fleet met it: six idle peers are enough only among twelve or fewer, or if others were robbed or less busy too. They do not reproduce the waits.
