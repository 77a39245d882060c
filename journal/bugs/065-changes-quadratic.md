# Bug 65: `backup changes` was quadratic in a key's versions

Found by review.

**Seen as** 34 readings of a link for a key with four million versions.

**Cause.** A link has a key's versions newest first, and the feed wants them oldest first. For each 16 MiB of them, the whole key was read again.

**Fix.** A key that does not fit is read once more, backward, about a MiB of blocks at a time.

**Test.** `TestChangesOfABusyKeyReadItsLinkTwice`.
