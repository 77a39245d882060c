# The only primary rejoined its standby's old backup

**Found by** an independent tester.

**How it showed.** B took over with `--unfenced`, and A rejoined it. B was then given a rejoin with A's old URL. Both were standbys, and B showed a write that A had given up.

**Cause.** The rejoin looked only for B's own fence there.

**Fix.** It is refused if the backup was released after its newest link. A release in an outage leaves no note, so it is also refused if that cluster has spoken as a standby at one of this one's backups.

**Test.** `TestOnlyPrimaryDoesNotRejoinItsStandbysOldBackup`.

**Cost.** A few reads of the storage. If the note is missing and this cluster's own storage is down too, the rejoin is not refused.
