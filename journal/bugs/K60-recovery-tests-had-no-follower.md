# K60. The tests of repeats after `recover` had no survivor that was a follower

**Found by** a reading of the [changed tests](test-changes.md). They keep the leases at the survivor, since they require an exact whole time.

**Fix.** `TestRepeatsAreRightWhereTheSurvivorWasAFollower` has the leases on a lost node. The survivor has missed nothing, an outcome or a write, and each is recovered whole and in part.
A payment from before the whole time must keep its outcome. No other may apply twice, be acknowledged without its write, or apply though it is refused. It found no fault in the product.
