# Bug 66: a client took its time from a bad clock, and `status` named none in a tie

**Seen as** `too_old` for the writes of a new client that had heard a node five hours behind first. And as a healthy `status` with two of four clocks an hour
behind. Found by review.

**Cause.** Every node stated its own clock. A node calls its clock bad only if most others disagree.

**Fix.** A node whose clock is over a second from the agreed time (T3) states that time instead, and dates its own transactions by it. That helps older clients and the HTTP API too,
which a median in the client would not. Nodes report whose clocks disagree with theirs, and `status` names a pair that neither node's own test explains. It costs nothing.

**Tests.** `TestClientsTakeNoTimeFromAWrongClock`, `TestStatusNamesClocksThatAreTiedAnHourApart`.
