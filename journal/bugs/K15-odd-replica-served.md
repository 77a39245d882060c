# K15. A replica that was known to be wrong could still serve

**Found by** a reading of the manual, which listed the cases.

**How it showed.** An odd replica served until another took its lease, and for good if none did. It also served if it was elected twice in a minute. It sent its rows to new replicas. A holder that was leaving its range could hand it the lease, or hand that to a damaged replica.

**Cause.** [1190](1190-odd-replica-keeps-its-lease.md), 1200 and 1210 each guarded one way to a lease, and all preferred a wrong answer to none.

**Fix.** The holder's gate, which every request passes, lets nothing use the rows of an odd replica. So it no longer matters how that came by the lease or the keys, and the rule about two elections is gone.
An odd leader keeps an unused lease, since its followers need a holder to be vouched for. It sends no copy. `lease.Condition.Standing` decides who is handed a lease, and who campaigns last.

**Cost.** A range waits while only odd replicas could serve it. An odd replica that must win an election takes up to half a second more to pass the lease on.

**Left.** Nothing can keep a replica from serving before a comparison has found it. Comparisons still leave out imports' hidden rows, prepared parts and the outcomes under generated IDs.

**Tests.** `TestOddReplicaNeverServes`, `TestHolderServesNothingFromTheMomentOfItsFinding`, `TestOddReplicaSendsNoCopy`, `TestWhoIsHandedALease`. The first replaces a test which required a range of three odd replicas to be served.
