# 261 and 265. A node sent nothing while it worked on a feed

**How it showed.** Found by an independent trial. With one zone silent, TypeScript feeds could not start (261). Nor did one get past a key with gigabytes of versions (265).

**Cause.** A node sends a space only when its feed yields. That yielded nothing while it tried silent stores, walked back to a key's oldest version, or passed ranges with no versions.
The client left after 5 s, and the next node began the same work again.

**Fix.** Each of those steps yields an empty batch. A timer in the node was not taken: one that is cut off from its peers would then keep its callers for ever.
For the same reason only the first ten tries at silent stores count.

**Cost.** None to speak of. A node still sends one space a second at most.

**Tests.** `TestFeedShowsLifeWhileItWaitsForSilentStores`, `TestFeedShowsLifeWhileItFindsNothingToGive`.
