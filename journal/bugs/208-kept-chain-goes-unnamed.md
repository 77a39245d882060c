# 208. The loss of a kept chain went unnoticed once its successor had expired

**How it showed.** Found by an independent trial. Chain 1 had all keys, and chains 2 and 3 a few. An expiry took chain 2, and chain 1's manifests then went missing.
`verify --expect` passed, `status` was healthy, and a restore with no span gave only those few keys.

**Cause.** A link named only the chain just before it, and the check of numbers looked only at that one too.

**Fix.** Every number below a chain's must have files or a marker. A link also names each earlier chain with keys that it lacks, so the loss of such a chain's last links shows as well, and `status` asks for them.

**Cost.** One more entry in each manifest, and one more request of `status`, for each such chain. All chains that were deleted by hand are damage until an expiry gives them up, and not only the last.

**Test.** `TestLossOfAKeptChainIsNoticedOnceItsSuccessorHasExpired`.
