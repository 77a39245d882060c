# 2280. A mended follower relied on no seal

**Found by** reading all the places where a replica drops its seal, for [2121](2121-seal-ended-by-the-clock.md).

**Cause.** A copy ends a replica's reliance. Its holder remembered that the seal had been accepted, and did not offer it again. If the holder then crashed, the range waited for the absent node.

**Fix.** The holder offers its seal again after each copy that has arrived.

**Test.** `TestMendedFollowerReliesOnASealAgain`.
