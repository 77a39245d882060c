# Bug 24: an expiry deleted another URL's base on a shared server

Found by review.

**Seen as** a striped backup that restored nothing, after one of its servers had been used alone under the same path, and expired.

**Cause.** As in bug 23. The expiry never asked which URL a job had been for.

**Fix.** Only the jobs of this very URL can be found abandoned. The second URL is still accepted, since it now harms nothing.

**Test.** `TestExpiryLeavesTheObjectsOfAnotherURLOnASharedServer`.
