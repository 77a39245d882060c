# 751. A stop ended before its ranges had seals, so a crash made them wait for the stopped node

**How it showed.** In the drill `crash-beside-stopped`, a range or two waited until the stopped node was back: in two runs of five on a crowded machine, and one of eight with tracing.

**Cause.** In the traced run, a peer handed two leases back to the draining node, 6 ms before its replicas closed. Their followers went on backing it for 1.8 s, and only a holder offers a seal.
The farewell was answered without them, since a store waited only for the ranges that it held. The crash came within 0.4 s.

The first guess was a range in a change of voters. The trace showed none, but the farewell did not wait for those either.

**Fix.** A store that stops releases its leases, as a leader that steps down does (L10). A store answers a farewell only once each range in which both vote has its seal, whoever holds it. The rule for seals is as it was.

**Cost.** A stop takes an election longer if it leaves a lease, and its full 2 s if one of its ranges has a majority present but cannot elect.

**Not chosen.** Draining again, or lingering longer. A lease can come back at any later moment too.

**Left.** [693](693-crash-in-a-change-of-voters.md).

**Tests.** `TestStopEndsOnlyOnceItsRangesAreSealed`, `TestStoreThatStopsWithALeaseReleasesIt`.
