# Bugs 60 and 17: a clock that was ahead for seconds later took ranges away

**Seen as** ranges that were not served after a restart or a failover, for as long as one or two clocks had once been ahead (60). And as the only voter
of a range that never served after a restart beside a lost learner (17). Found by review.

**Cause.** The durable bound on ceilings never falls. It rose on one peer's word, or on the store's own if that shared no range, as on an empty disk or
before a founder's first flush. Two wrong clocks also observed each other, and kept that time in memory. The other way round, a store that shared a range and heard nobody
could never carry the bound over its downtime.

**Fix.** One rule, T3, in `clustertime/bound.go`. The agreed time runs on the monotonic clock, and moves only to where a majority of the store and its peers are.
A clock observes nothing beyond it. A store trusts itself only as some range's sole voter, and after a restart only once it has had time to hear the peers that it knew.

A majority of the peers that are *heard* was not enough: two wrong clocks that are cut off together are such a majority. A majority of *all* alone would stop healthy ranges
whenever half of a store's peers are down. So the heard ones are believed once their leap has lasted as long as it is large.

**Cost.** When most clocks leap ahead by over 10 s, nothing is served for 10 s.

**What cannot be fixed.** A lasting jump of most clocks looks like real time, and so does a start with most clocks ahead, or with the only one. Reads are then served at that time, so
no later write may go beneath it. `status` names the time.

**Tests.** `test/sim/wrong_clock_test.go`, `TestClockFollowsNoTimeThatIsNotAgreed`.
