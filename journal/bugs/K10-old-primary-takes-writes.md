# K10. An old primary takes writes after its standby's promotion (open)

**Found by** a reading of the journal.

**How it shows.** A client that still reaches the old primary gets its writes acknowledged there. They are durable in that cluster and its backups, but the promoted one never gets them.

**Cause.** The two clusters share only the backup's storage, and a primary does not know of its standbys.

**Why no fence is whole.** A primary that is cut off from the storage cannot tell a promotion from an outage of the storage. To take no write after the first, it must stop in the second, and a promotion must wait that lease out.
Every outage of the backups would then stop the ledger.

**A fence for a primary that does reach the storage** is possible: the promotion leaves a marker, and the primary turns read-only when it sees one. It was weighed, and not built.

- A promotion does not say that the primary should stop. Drills promote beside a live one, and so does the manual, to read writes that a primary has lost. A script that follows the last release would stop production.
- A standby has no key of the primary's, so the marker is unsigned. Whoever can write to the storage could stop the cluster. A standby may also have credentials that cannot write.
- The writes between the last link and the sight of the marker would be left behind all the same.

So it needs an order of its own, and one to lift it.

**Test.** `TestOldPrimaryTakesNoWritesAfterAPromotion` is expected to fail.
