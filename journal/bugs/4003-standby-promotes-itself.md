# A standby that returned promoted itself

**Found by** an independent tester.

**How it showed.** The standby's site was lost during a switch, and the primary was unfenced. A minute later the standby returned, promoted itself without the writes since, and fenced the primary.

**Cause.** The order was stored with no end, and the job's next owner obeyed it.

**Fix.** An order names its run, and has a deadline that its caller puts off. The first range opens for writes only under an order that is still good. See [the decision](../decisions/fence.md#an-order-is-good-for-one-attempt).

**Test.** `TestStandbyThatReturnsResumesNoOrder`, `TestOrderEndsSoonAfterItsCallerHasGone`, `TestPromotionThatIsBrokenOffAtItsEndWaitsForAnOrder`.

**Cost.** A standby that stops just after its fence leaves no primary until an operator acts. `status` says so on both clusters.
