# 127. A damaged store on a disk that is over half full does not heal by itself

**How it showed.** One flipped bit on a disk that was 55% full: the node set its store aside, could not refill beside it, and left most ranges on two replicas. `status` named no cause. Found by an independent tester of the fix of bug 12.

**Cause.** A node never deletes a store that it has set aside, and gives one up without looking at its room.

**Fix.** **Open; none was tried.** The node gives its store up only once every range has sound replicas elsewhere, so it could delete the tables then. Removing `aside-N` by hand heals it within seconds.

**Test.** `TestDamagedNodeHealsOnADiskThatIsHalfFull`, which is expected to fail.

**Cost.** None.
