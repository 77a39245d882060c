# Bug 177: a feed gave positions that its own check passes over

Found by reading the manual's caveats.

**Cause.** F3 takes a whole millisecond for a time that somebody chose, and does not check it. A feed's own position was one by chance: one in a million, or in a thousand
with a clock that counts microseconds. A consumer that stopped there resumed across disks that were all put back.

**Fix.** A period that ends at the present ends a nanosecond later in that case. It costs nothing.

**Test.** `TestResolvedTimeIsNeverAWholeMillisecond`.
