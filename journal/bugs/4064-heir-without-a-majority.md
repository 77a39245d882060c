# 4064. Among five replicas, leases go to a node that cannot be elected (open)

**Found by** an independent tester.

**How it showed.** One of six nodes lost its route to the other zones, and still reached its neighbour. About every 20 s, ranges that the neighbour held stopped for about 5 s.

**Cause.** A holder asks only whether the heir is in touch with itself. Among three voters that is a majority, and among five it is not. The heir loses its election, the old holder is elected a second later, and the move is tried again until it times out.

**Why it is open.** The fix changes elections, and needs long runs of faults. Each follower could say whether it reaches a majority, and a move could end with its first failed handoff.

**Test.** `TestLeaseIsNotHandedToAnHeirThatReachesNoMajority` is expected to fail.
