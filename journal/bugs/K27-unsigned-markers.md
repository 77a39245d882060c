# K27. A deleted chain could be made to pass for expired

**Found by** a reading of the journal.

**How it showed.** Whoever could write to the storage could delete a chain and store a marker for it. `backup verify --expect` passed.

**Cause.** Markers were not signed.

**Fix.** An expiry signs its markers. Links say from which chain on that holds, and `verify --expect` checks those before the head's chain (B13).
The first full backup of protocol 6 counts in the earlier chains that have no marker yet. At first it named only its own, so those could still be deleted unseen.

**Cost.** `verify --expect` fails once another cluster has expired such a chain with `--cluster-gone`, as it does for that cluster's bases.

**Left.** Chains that had expired by then, or that the cluster did not sign, may have unsigned markers. Notes of damage stay unsigned, since auditors have no key: `verify` withdraws a false one, or fails. What earlier releases or another cluster wrote cannot be signed afterwards.

**Tests.** `TestKeptHeadTellsAnExpiryFromADeletion`, `TestKeptHeadTellsTheDeletionOfAChainFromBeforeTheUpgrade`.
