# 204. A full backup could take the number of a chain that was away

**How it showed.** Found by `TestEveryPromisedTimeOutlastsAnyUpkeep`, in one seed of 130. All manifests and markers of the newest chain were away, and the chain before ended later.
A full backup took the missing chain's number. When the files came back, their base hid the new links, which had been reported as made.

**Cause.** The cluster knew of the missing chain, but took any chain that another had outlasted for expired.

**Fix.** Only a later chain takes over from one, so the highest that the cluster knows of is always missed. It is then damage, and the next full backup takes the number after it.

**Test.** `TestFullBackupNeverTakesTheNumberOfAChainThatIsAway`.

**A sibling,** found by the same model. A chain that was away, and known only from the number of the next, was taken to have that one's keys, so a narrow chain let a wide one expire.
It now has the keys that a later chain names for it. Chains of the two releases name none, and it may then have any.
`TestNarrowChainDoesNotLetAWideOneExpireThatIsAway`, `TestNarrowReleasedChainLetsNoMissingOneExpire`.

**Two more,** found by reading those fixes against what the releases wrote:

| Seen as | Now | Test |
|---|---|---|
| Only a chain's last link was away, and had added keys. A narrow chain let it expire | The same rule: it has the keys that a later chain names, or else any | `TestNarrowChainLetsNoneExpireWhoseLastLinkIsAway` |
| The cluster's record was that of `e96c8f4`, which has no hash, and so was passed over. `latest` fell back, and the chain's number was free | The record's end must be reached by some link | `TestClusterMissesAChainOfTheFirstRelease` |

**Cost.** If the only backup that `e96c8f4` tried at a URL failed while it wrote its manifest, that chain counts as lost until an expiry gives it up.
