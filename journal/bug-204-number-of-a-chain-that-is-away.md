# 204. A full backup could take the number of a chain that was away

**How it showed.** Found by `TestEveryPromisedTimeOutlastsAnyUpkeep`, in one seed of 130. All manifests and markers of the newest chain were away, and the chain before ended later.
A full backup took the missing chain's number. When the files came back, their base hid the new links, which had been reported as made.

**Cause.** The cluster knew of the missing chain, but took any chain that another had outlasted for expired.

**Fix.** Only a later chain takes over from one, so the highest that the cluster knows of is always missed. It is then damage, and the next full backup takes the number after it.

**Test.** `TestFullBackupNeverTakesTheNumberOfAChainThatIsAway`.

**A sibling,** found by the same model. A chain that was away, and known only from the number of the next, was taken to have that one's keys, so a narrow chain let a wide one expire.
It now also has the keys that the next chain names for it. Chains of the two releases name none. `TestNarrowChainDoesNotLetAWideOneExpireThatIsAway`.
