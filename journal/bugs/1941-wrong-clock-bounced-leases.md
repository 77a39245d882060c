# 1941. Leases bounced without end off a node with a wrong clock

**Found by** the tester of the core.

**How it showed.** One of three nodes restarted with its clock a minute ahead. The others held up to 18 elections a second until that was set right, and calls waited for seconds. No answer was wrong.

**Cause.** A balancer asked for a move before gossip had told of the clock. The node took the lease and stepped down at once, so the request was never answered.
Its sender gave up after 5 s, but a forwarded copy had no deadline. That followed each new holder, and had it hand off again.

**Fix.** A forwarded request ends at its own deadline. And a holder refuses a node whose clock disagrees with its own while another follower's agrees. It goes by its heartbeats, so it needs no gossip.

**Cost.** None was seen.

**Tests.** `TestForwardedRequestEndsAtItsDeadline`, `TestNoLeaseIsHandedToANodeWithAWrongClock`.
