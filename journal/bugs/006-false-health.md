# Bug 6: `status` was healthy beside a replica that could not carry its range

**Seen as** a rolling restart or disk swap that lost a majority, though `status` had exited 0. The other node's disk hung, or it could not reach
the third replica, still waited for a snapshot, or had started on an old disk 2 ms before. Found by review.

**Cause.** A voter counted if its process answered the node that was asked. Repair went by gossip, which a node with a hung disk keeps up.

**Fix.** One test, in `admin/current.go` (R11). The holder names the followers that back it and get each entry within 2 s. Each node says whether
it is vouched for, and whom it does not hear, which covers two followers that are cut off from each other. `status`, a drain, `/ready`
and the metric of under-replicated ranges go by that. A holder replaces a replica that has been out of touch with it for `dead_after`, whatever gossip says.

A count of entries would flap under load, so lag goes by time. A new holder knows nothing of its followers for a moment, so `status` asks a doubtful
range again for 1.5 s. `/ready` latches once the node has caught up, and passes over ranges that nobody serves: otherwise one lost range would take every restarted
node out of a load balancer.

**Cost.** An unhealthy `status` may take 1.5 s longer. `/ready` comes later, after a lost disk only once that is rebuilt. A drain beside an absent node moves the leases, but does not end.

**Tests.** `test/sim/health_test.go`, `TestEachFaultIsOneProblem`. The stricter status at once showed bug 18, in an ordinary rolling restart.
