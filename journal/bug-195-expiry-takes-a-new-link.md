# 195. An expiry could delete a chain that had just got the latest link

**How it showed.** Found by `TestEveryPromisedTimeOutlastsAnyUpkeep`, in one seed of 100, once it also added links to older chains as a schedule does. A link that had been reported as made was gone, and `latest` was `damaged`.
It takes no fault, only an expiry up to a time after the old chain's end while a backup still goes to that chain.

**Cause.** An expiry read the chains, read the heirs back, which may take hours, and then looked only for pins. A backup that had come and gone meanwhile had left none. And one that began after that look was not seen at all.

**Fix.** A backup pins its chain and then looks for heirs. If later chains have taken over from its own, it starts over on the newest. An expiry has seen those heirs before it looks for pins, so one of the two
sees the other, however late the marker arrives. After the pins, the expiry also looks whether the chain has grown, and spares it if so.

**Cost.** Each incremental backup lists the manifests once more.

**Left.** A backup of `6de72b7` does not look for heirs. Nor does one that has lost a race for a manifest, and is then interrupted between choosing its next place and that look.

**Tests.** `TestExpiryNeverTakesALinkThatComesBesideIt`, `TestExpirySparesAChainThatHasGrownSinceItLooked`, and the model's new step.
