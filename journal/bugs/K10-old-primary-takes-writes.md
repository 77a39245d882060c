# K10. An old primary takes writes after its standby's promotion

**Found by** a reading of the journal.

**How it shows.** A client that still reaches the old primary gets its writes acknowledged there. They are durable in that cluster and its backups, but the promoted one never gets them.

**Cause.** The two clusters share only the backup's storage, and a primary does not know of its standbys.

**Why no fence is whole.** A primary that is cut off from the storage cannot tell a promotion from an outage of the storage. To take no write after the first, it must stop in the second, and a promotion must wait that lease out.
Every outage of the backups would then stop the ledger.

**Why none is safe by default,** even for a primary that reaches the storage. A drill and a takeover are the same command, beside a primary that may be in the same state.
So a rule that stops the primary in one stops production in the other. The manual also promotes beside a live primary, to read writes that it has lost.
And a standby has no key of the primary's, so whoever can write to the storage could stop the cluster.

**What is done.** A promotion leaves a note in the storage, and the old primary's `status` names the cluster that took over, and the time. That costs a promotion's job up to 3 s, and `status` one request for each URL.
A running client never passes from one cluster to the other, and a list of both is refused. No time of the old primary [passes in the new one](1741-timestamps-of-a-replaced-cluster.md).

**What is left.** A client that began with the old primary, or starts with only its addresses and names no cluster, gets its writes acknowledged there.

**Since fixed** as [2101](2101-old-primary-took-writes.md), but for a primary that cannot reach the storage.
