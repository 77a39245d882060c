# Bug 151: a dozen overlapping backups cut a sound chain

**Seen as** eleven of twelve backups refused, then a new chain "because the cluster has lost writes", with a gap before it for good. Found by an independent trial of the tools.

**Cause.** A range kept the newest eight records of a chain's attempts. Later rivals pushed out that of the backup which went on to publish.

**Fix.** Before it reads the chain, a backup notes when the URL's oldest running backup began. Ranges keep every record from that time on, up to 256. A job may also start over once more for each rival.
Running one backup of a URL at a time would have let a stalled one hold up all others.

**Cost.** A few reads for each backup. While one backup of a URL stalls and others fail, a range's state holds a record for each. A holder of `6de72b7` keeps eight, as before.

**Test.** `TestBackupsThatPileUpDoNotCutTheChain`.
