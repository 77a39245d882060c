// Package ingest changes many rows of a span as one transaction. Imports, purges and restores all use it.
//
// Begin names the span, Writers add hidden rows that are tagged with the import's ID, and Commit or
// Abort decides. Transactions and other imports go on in the span throughout. The decision is one
// compare-and-set in the import status table. Whoever finds an import decided drives the ranges to that
// outcome, so any node may repeat any step at any time, and no two can disagree.
//
// All keys and spans carry their key-space tag.
//
// # Rules of imports
//
// An import's rows are stored among the live ones, each tagged with the import, and are hidden while it is undecided.
// The decision is one write to the import status table, a system table, which any node can then carry out in the
// ranges.
//
//   - I1: An aborted import's rows are cleared only after every range has fenced it, and so refuses its rows for good,
//     also after a split.
//   - I2: An import commits only after every range has promised, and above every earlier read and write of its keys.
//   - I3: A range shows an import's rows only once it has stored the commit, and then as versions at the commit
//     timestamp.
//   - I4: --on-existing goes by what is live at the commit timestamp.
//   - I5: No late request begins an import again in a range that has forgotten its end.
//   - I6: A range forgets a committed import only after garbage collection has written the commit timestamp into each
//     of its rows.
//   - I7: No job begins or is decided under the ID of an import that has been retired.
//   - I8: After lost history, no import that a range still shows is aborted, and none that lacks rows is reported as
//     whole.
//   - I9: An import commits only in the run that began it, and not after the cluster's own tables have lost history,
//     unless its commit has already taken effect.
//   - I10: From a restore's reservation until its promise, a range tells no reader that a key of the target is absent,
//     unless it reads as of an earlier time. A read of the present that took its time before the commit is never told so.
//   - I11: An import's deletion hides nothing until the import commits, and a purge's hides nothing that was written
//     after the purge's time.
//   - I12: An import that wants its keys unchanged since a time fails if a range finds one written later, or no longer
//     has the history to tell.
//   - I13: A span that an import replaces takes no other write from the import's start until its outcome.
//   - I14: An import goes ahead only of undecided parts that have none of its keys, and then takes none of theirs and
//     keeps its position.
//
// The promise (I2). A range durably promises to hold back reads and writes of the keys that have the import's rows,
// until it learns the outcome. It votes a timestamp above all earlier reads and writes, and the commit timestamp is the
// highest vote. A node whose requests wait for the outcome adopts the job as soon as its owner does not answer.
//
// Live writes (I4, I11). They go on among an import's rows. So before it votes, a range applies --on-existing again to
// each key that has changed. It then fails the import, stores the row anew above the live version, or makes it dormant,
// which keeps it hidden even after the commit. A deletion is a tagged row like any other, and a purge's becomes dormant
// if its key was written after the purge's time. Of two imports that overlap, one commits at a time.
//
// Undecided parts (I14). A part that was prepared earlier can commit at the timestamp under which an import stores its
// rows, so each phase waits for such parts. After some seconds it goes ahead of those that lie outside its span, and
// the range records that. Should one then commit at that very nanosecond, the import fails if it asks for more keys in
// that range.
//
// Forgetting (I5, I7). A range forgets old imports, and their fences with them. So a request that begins an import
// carries a time at which the status table had it as undecided. The range refuses the request unless that time is after
// the decisions of all the imports that it has forgotten. The cluster retires an old import's job and its entry in the
// table together. A backup that meets its rows lists it from those.
//
// Lost history (I8). History is lost when acknowledged entries are gone, as after recover, or when disks were put back.
// That can leave the status table and the ranges at different points of an import. So:
//
//   - A commit first counts the staged rows.
//   - A commit that any range shows overrules the table.
//   - Holders fetch the outcome of an import that no job drives.
//   - A range that lost its promise drops its rows, and the job is reported as neither whole nor absent.
//
// A lost abort (I9). Disks that were put back look like a power cut, so both end an undecided import. Its job's record
// names the run, and so does the order that begins it. A node without the cluster's own tables can keep a run going, so
// their voters also keep in memory since when one or another of them has been up. A decision to commit may be the tail
// of one disk's log, which an abort overtook. So it is read back and confirmed in the table before any range hears of
// it. ingest/ruling.go has these cases as one table.
//
//   - All nodes, or all voters of those tables, have been down at once. Running or held: fails, unless a range shows
//     its rows. Decided: the same. Confirmed: commits.
//   - The cluster's own tables have lost history. Running or held: fails, unless a range shows its rows. Decided: the
//     same. Confirmed: the same.
package ingest
