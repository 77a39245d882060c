# 195. An expiry could delete a chain that had just got the latest link

**How it showed.** Found by `TestEveryPromisedTimeOutlastsAnyUpkeep`, in one seed of 100, once it also added links to older chains as a schedule does. A link that had been reported as made was gone, and `latest` was `damaged`.
It takes no fault, only an expiry up to a time after the old chain's end while a backup still goes to that chain.

**Cause.** An expiry read the chains, read the heirs back, which may take hours, and then looked only for pins. A backup that had come and gone meanwhile had left none. And one that began after that look was not seen at all.

**Fix.** A backup pins its chain and then looks for heirs. If later chains have taken over from its own, it starts over on the newest. An expiry has seen those heirs before it looks for pins, so one of the two
sees the other, however late the marker arrives. After the pins, the expiry also looks whether the chain has grown, and spares it if so.

Three more backups did not look, and each lost a link in the same way:

| The backup | Now |
|---|---|
| Had lost a race for a manifest, and then its node | It still counted as having sent a manifest, and so as past the look. That mark now ends with the race. It had also kept a backup from starting a new chain after disks were put back |
| Looked while the heir's files were away | A later chain that is damaged counts as an heir |
| Ran on a node of `6de72b7`. Shown with that program, and a proxy that held the marker back | Until the upgrade has ended, an expiry spares whole chains |

**Cost.** Each incremental backup lists the manifests once more, and reads the cluster's record again. During an upgrade only bases free space.
An expiry that runs on a node of `6de72b7` has that release's bugs.

**Tests.** `TestExpiryNeverTakesALinkThatComesBesideIt`, `TestExpirySparesAChainThatHasGrownSinceItLooked`, `latelink_test.go` in `internal/jobs/restore`, and the model's new step.
