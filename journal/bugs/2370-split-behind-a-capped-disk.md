# 2370. A split delays cached rows while the disk is at its cap

**Found by** the test of a capped disk, whose range was busy enough to split.

**How it shows.** At 500 reads a second, every request to the node stood still for 0.1 to 0.4 s.

**Cause.** A split loads both ranges' records on the store's loop. Each of those reads waits behind the 64 that clients keep at the disk. At 3,000 reads a second that would be 20 ms each.

**Fix.** A split divides the parts that its replica has in memory, which are all of them. If the look for its new range's tombstone would wait, the split is put off until that has been read off the loop.
A merge and a copy had the same fault, and now load their parts off the loop too.

**Not changed.** A new holder still reads a prepared part of over 4 KiB on the loop.

**Test.** `TestASplitDelaysNoCachedRowWhileTheDiskIsAtItsCap`.
