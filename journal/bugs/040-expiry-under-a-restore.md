# Bug 40: an expiry deleted a chain or base under a running restore

Found by review.

| Cause | Fix | Test |
|---|---|---|
| A marked chain is in no catalog, so its base passed for abandoned | That of bug 23. Pins are also read again just before the marker | `TestExpirySparesTheBaseOfAChainThatWasPinnedDuringItsReadBack` |
| Full storage took no pin | The restore's checkpoint has the pin too, and expiries and compactions ask their cluster's unfinished jobs | `TestExpiryOnFullStorageSparesARunningRestore` |
| A new owner planned from the base, or without the marked chain | It falls back on the chain as it was pinned | `TestRestoreThatAnExpirySparedOutlivesItsNode` |

A base is published even if a restore has pinned the chain meanwhile. The restore loses nothing by that, and the base may have taken hours.

**Left.** A restore in another cluster that cannot write to the storage has no way to be known. It fails with `damaged` if its links go.
