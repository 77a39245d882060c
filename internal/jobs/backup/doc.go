// Package backup is the job that adds a link to a chain, and the upkeep of chains: their hold on
// history, schedules, compaction and expiry.
//
// The node that owns the job picks the link's times and hands its scope out in pieces, each to the node
// that holds it. Those nodes page through the ranges' exports, write objects straight to blob storage,
// and answer with tiles. Once the tiles cover the scope, the owner writes the manifest, and only
// that makes the link exist. An attempt that stops earlier leaves nothing that a reader would look at.
// The link's times are in the job's checkpoint and the tiles among its objects, so a new owner exports
// only the rest.
//
// # Rules of backups
//
// Each link of a chain holds every version in (start, end]. The nodes export their ranges straight to blob storage, and
// the job's node then writes the link's manifest.
//
//   - B1: Nothing is written at or below a link's end after its export, and its chain lists every import that had
//     committed by then.
//   - B2: An export leaves out no version, however it is cut into pages.
//   - B3: A link is published once, and only when all its keys are stored.
//   - B4: An import's rows are exported only once it has committed, at its commit timestamp and with their tag.
//   - B5: A link introduces the spans that are new to its chain: it holds their whole state.
//   - B6: An introduction holds each key's visible version at start, and all later ones.
//   - B7: A restore takes each piece of the key space from its last introduction on, and drops rows of imports not
//     committed by then.
//   - B8: Neither garbage collection, a new chain nor a compaction costs the backups a moment.
//   - B9: An expiry deletes only what it can prove to be out of use, and keeps every time that the storage has locked.
//   - B10: No link extends a chain whose versions the cluster may have lost, or that was begun before the cluster got
//     rows as a standby. No reader trusts one that may have.
//   - B11: A chain that lacks a link or some keys never passes for one that has them.
//   - B12: A joined link has all the versions and hashes of the consecutive links that it replaces.
//   - B13: Nothing is made from a signed chain's file that lacks the cluster's signature.
//   - B14: No time is listed as restorable that needs a link with a note of damage.
//   - B15: No restore of a full backup's whole state commits with another fingerprint than the backup recorded.
//   - B16: Only a view of all of a URL's chains says where the backup ends, what it covers, and what may be deleted.
//
// Exports (B1, B2). An export is a read at end (L5). It works in pages, bounded by entries scanned and by bytes. Only
// the lack of a place to resume ends it, and never an empty page. Skipping files by their timestamps only narrows where
// to look. The import status table is read after all exports, and the manifest lists what changed in it since the link
// before.
//
// Publishing (B3). Each node reports the keys that it has exported and the objects that hold them. The manifest is
// written last, by put-if-absent, and names its parent's hash. By then the reports must cover the link's keys exactly,
// and the objects must show in a listing by the node that writes it.
//
// Keeping every moment (B8). A chain protects the history since its last link from garbage collection, for up to seven
// days, and a running backup all that it needs. A new full backup reaches back to the old chain's end. If it adds keys
// whose history does not reach so far, the old chain is first brought up to date. A merged link has only last versions,
// so it is added beside the originals, and serves from its end on.
//
// Expiry (B9). An expiry first takes links out of use. For a whole chain it writes a marker, and for early links it
// publishes a base, the state at their end. The proof that it needs for deleting is a marker, a replaced manifest, or
// the record of a failed job of this URL. No object is deleted while a manifest that refers to it may still arrive, or
// is out of sight. Whatever replaces a file has been read back by the job that deletes it, and its chain then has no
// known damage. archive/proof.go has both proofs.
//
// It spares the links that a running job has pinned, in the storage or in its saved progress. A backup pins its chain,
// and then adds nothing to it if later chains may have taken over.
//
// Link records (B10). Before a link's first export, each of its ranges puts a link record in its log, behind every
// version up to end. A range that loses any of those versions loses the record too. So a link extends its parent only
// if every range still has the parent's record, and that of any other chain which it meets or overlaps. A full link
// needs the same of each such chain, and of the newest. Otherwise a new chain starts, after the old one's end.
//
// Several chains (B11). A chain counts as damaged if it lacks a link that the cluster published, or that a merged link
// or a later chain names. The latest time may lie in any chain, so a chain expires only in favour of later ones that
// end no sooner. A URL's keys are those of all its chains, lost links included. A chain of fewer keys neither stands in
// for the others nor lets them expire.
//
// Joining (B12). A joined link is read back before it is published. The links that it replaces are deleted an hour
// later, unless a job has pinned them. A base is never put within a joined link.
//
// Checks (B13 to B15). The cluster signs every manifest, and a link's head names its hash and that key. So a head that
// is kept elsewhere also proves the bases, joined and merged links and chains that come later. A job or a verification
// that meets damage in a link's objects leaves a note, which stays until a later look finds them mended. A full backup
// takes its fingerprint from the rows as the ranges give them.
package backup
