# 12. A flipped bit in a table never healed

**How it showed.** Found by review. A follower ended at each start on the collection that met the bit. A holder failed reads and backups for good
under a healthy status, and kept a lost replica from being rebuilt. A compaction that met it left writers at 84 kB/s.

**Cause.** Nothing acted on damage that was found after the start.

**Fix.** The tree remembers the first damage, and counts a bad sector as such. The node then names it in `status` and hands its leases on. Calls that met it are sent back
to their routers for 15 s, so they cost time and not an error. A leader that cannot make a copy steps down. The node goes on voting and acknowledging, and gives up its store
only once all other voters of its ranges are current and a sound node holds each (R12). It raises a flag before it asks the others, so of two that ask at once, one sees the other's.
Compaction goes on above the damage, and holds nobody back.

Three siblings went with it. A damaged log entry that a follower needed made Raft panic; it now counts as damage, and a snapshot goes in its place. A snapshot replaces a range
even if nothing of that can be read. And two stores that could not start both got new lives, though a range needed them and the fault might have passed; they now wait as empty ones do (U6).

**What would not have worked.** Giving up whenever gossip shows a live majority lets two nodes go at once. Stopping a replica at the entry that it cannot apply leads to a deadlock if
both followers meet damage in one collection: replacing the first needs the second to apply a change of replicas. So such a replica asks for a copy, with the message for a missing
one, which `6de72b7` answers too.

**Limits.** One bit costs the node's whole store, and `aside-N` keeps its space until it is removed. If every replica of a range is damaged, all stay and serve what they can read;
rows are not pieced together from several. A restart forgets the damage until it is met again.

**Tests.** `damage_test.go` in `server`; `TestDamageInCompactionsWayIsReportedAndSlowsNoWriter`, `TestBadSectorIsDamage`, `TestSnapshotReplacesWhatCannotBeRead`; the faults `disk-rot` and `disk-rot-two`. The review's three cases on real processes passed.
