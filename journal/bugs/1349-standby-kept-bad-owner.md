# Bug 1349: one node with a stale key stopped a standby, and its promotion

**Seen as** a standby that stayed on the one node that could not read its backup, and advised `--as-applied`. Found by the tester of jobs.

**Cause.** Each runner had to remember to pass its job on, and this one did not.

**Fix.** A runner says which storage its job needs, and the manager judges each failure. The standby, which outlasts its failures, hands them over before it notes a problem or refuses an order.
A job now goes to the node that was seen to succeed, so two bad nodes cannot pass it back and forth. A node of `c0f6c2cb` ignores that choice.

**Cost.** If the chosen node dies just then, the others wait 5 s more.

**Tests.** `TestStandbyLeavesAnOwnerThatIsDeniedTheStorage`. `TestEveryJobSucceedsWheneverItsOwnerIsDeniedTheStorage` guards the other kinds.
