# Bug 10: a flipped bit in a leader's last frame lost a write

**Seen as** a lost write, when the follower that had it was cut off for ten seconds. Found by review.

**Cause.** The frame passed for a torn write, and no message had carried its position.

**Fix.** To the range this is an old disk that no peer can tell, which [the new R6](../decisions/vouching.md) covers. Telling a flipped bit from a torn write by sectors of zeros
was not built: it would call some sound disks damaged after a power cut. A range with one replica has no such protection.

**Test.** `TestFlippedBitInALeadersLastFrameLosesNothing`.
