package protocol

// Feature is something that nodes may send, replicate or store only once every member understands it (U3).
// Its value is the version that adds it.
type Feature uint32

// In reports whether a cluster of the given version has the feature.
func (f Feature) In(version uint32) bool { return version >= uint32(f) }

// BulkChanges lets imports delete, purge, replace a span and ask for unchanged keys. An earlier node would take a deletion for a dormant row.
const BulkChanges Feature = V5

// BusyReads has holders refuse reads of a restore's target. Earlier nodes scan there to split it, and would fail the restore.
const BusyReads Feature = V5

// Cursors says that every node finishes any feed's period, and that none reads the tables "receipts" and "outages", whose rows may go.
const Cursors Feature = V5

// ExpectedHeads lets a restore name heads that its chain must have. An earlier owner of the job would ignore them.
const ExpectedHeads Feature = V5

// LockTimes has a handoff say how long the locks that it carries have left.
const LockTimes Feature = V5

// BackupFormat4 has links written in format 4, and lets them be restored. An earlier node could not read them.
const BackupFormat4 Feature = V5

// Roster has each store keep the members in its log too.
const Roster Feature = V5

// Checks says that every node gives digests of its replicas, so that they can be compared.
const Checks Feature = V5

// Shelves lets a leader send shelved entries in place of a copy of a range, compress a copy, and have one declined.
const Shelves Feature = V5

// Vitals has nodes tell each other how quick they are, and why they are slow. Without it, only slow writes are found.
const Vitals Feature = V5

// Weights has nodes gossip their cores, and what their requests cost. Without it, all count alike.
const Weights Feature = V5

// SharedCounters lets the parts of any number of transactions add to one key at once.
const SharedCounters Feature = V5

// Bookings lets a transaction wait for its turn in many ranges at once. An earlier holder would take a booking for a part.
const Bookings Feature = V5

// Seals lets a range go on after a crash beside an absent node. An earlier node would not keep the absent one out.
const Seals Feature = V5

// ImportsAhead lets an import go ahead of undecided transactions of other keys. An earlier holder could move its position away from its rows.
const ImportsAhead Feature = V5

// DividedParts lets a split divide an undecided part. An earlier holder would resolve one half, and let the anchor forget the other.
const DividedParts Feature = V5

// Sieves has compactions drop old versions. An earlier follower takes its holder's word for what lies beneath a deletion.
const Sieves Feature = V5

// RestoresApart has a range record a restore apart from a loss. An earlier holder would miss it, and call a restored commit aborted.
const RestoresApart Feature = V5

// Authors has versions, log entries and blocks of rows name who wrote them.
const Authors Feature = V5

// Revocations has every node refuse the certificates that the policy lists.
const Revocations Feature = V5

// Standby lets a cluster follow another's chain. An earlier holder would take writes, and show half of a link.
const Standby Feature = V5
