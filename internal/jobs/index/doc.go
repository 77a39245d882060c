// Package index creates, fills, checks, sweeps and drops indexes.
//
// An index's record only names it. Whether a put needs an entry is decided by the marks in the rows' ranges, and whether a lookup
// is served by the state of the entries' ranges. So a node whose copy of a record is old gives no wrong answer.
//
// # Rules of indexes
//
// An index's entries are keys without values, in ranges of their own: each is a row's fields and then its key. They may
// be a superset, so no write reads the old row, and a deletion needs nothing.
//
//   - N1: A range that has an index's mark takes no put, and no import's row, that lacks its entry. A backfill reads
//     only once all that began before the marks has ended.
//   - N2: The entries' ranges serve a lookup, or let a transaction commit on one, only while the index is whole and
//     they have lost nothing. Marks go only above that, and a name goes to a new index only once the last one has ended.
//   - N3: A lookup gives a row only if that has this very entry in the same snapshot. An entry is deleted only by a
//     transaction that has read its row.
//   - N4: A transaction that looks up has read the entries that it passed, and the rows that it got. Every put writes
//     its entry again.
//   - N5: After lost history an index is replaced by a new one, and rows that went back show only once the old one has
//     ended.
//   - N6: A standby deletes no entry, and looks up only at times whose versions all have theirs. A rejoin
//     closes an index before rows go back, and gives it the entries that were deleted since.
//
// Writes (N1). A holder's refusal names the index. The node then adds the entries and sends the commit again, and keeps
// the definition until the table lacks it. An import learns its indexes in the same way as it begins, and stages their
// entries under its own ID.
package index
