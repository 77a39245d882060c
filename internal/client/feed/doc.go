// Package feed streams the versions of a span as they are committed.
//
// A feed goes through time in periods, each of which starts where the last one ended. It reads a period with the
// export that backups use, which is a read at the period's end: no commit can appear in it afterwards (F1). So the
// ranges keep nothing for a feed, and lease moves, splits and failovers are only requests that are sent again. A
// consumer that is slow gets longer periods, and never a queue.
//
// A feed writes nothing to the cluster. All that it needs to go on, and to tell that history was lost, is in its cursors (F3, F5).
//
// # Rules of feeds
//
// A feed reads one period after another. It runs in the Go client, or in the node that an HTTP or gRPC caller asks, and
// no range keeps anything for it.
//
//   - F1: No write commits at or below a resolved time among the keys of its feed.
//   - F2: A range that was recovered refuses a feed that starts before then.
//   - F3: A cursor names, for every version given before it, log positions behind that version on a majority of its
//     range's voters.
//   - F4: A range counts as recovered (F2, I8, X7) once gossip shows that none of its voters went on with its disk.
//   - F5: A feed refuses a cursor if an admitted store lacks its position there, unless that was its ranges' one old
//     disk.
//   - F6: Neither a feed's age nor its catching up from a chain hides a loss.
//
// Resolving (F1). A period is resolved once every key of the span has been exported up to its end, and an export is a
// read. A store may instead say that some keys were not written, but then counts that as a read of them.
//
// Lineage (F4). A store's lineage says where each of its last 256 incarnations ended. Gossip carries it up to the last
// that a range admitted, so any node that went on sees that a disk was put back. A record from before those counts as a
// sign of that too. If all disks go back, no node went on, and only a cursor or a chain can tell.
//
// The proof (F3). Each export names how far its voters' logs have come, and a cursor keeps the furthest position of
// each store. A feed from a bare time asks every range once, so that it also covers what the consumer had before. A
// scan's cursor is taken before its rows are read. A link keeps the positions of its link records (B10).
//
// The check (F5). A feed asks those stores when it resumes, when one has restarted, and every 10 s. A store that lacks
// its position shows a loss only if it was an only voter, or if another is lacking or gone too.
//
// A store that has restarted leaves its lineage in the cluster's own tables once a range admits it. That and its record
// in gossip answer for it when it is gone or silent, and a store that the cluster never had counts as lacking. Once all
// its replicas are vouched for, a store adds the peers that are still running. If those still had their positions, its
// old disk cost nothing (R6), whatever becomes of them later.
//
// Stamps (S11). A client names a run that it had heard of before its first read, and a holder refuses any other. For a
// holder of protocol 6 the router checks, once for each connection. A time with no stamp is refused as the ground for a
// commit, a further page, a feed or an import if it lies before the run began, or if another cluster may have given it.
// A link records both for the chain's feeds.
//
// Waiting. A wait reads one key's period as a feed does, so its answer rests on F1, F2 and S11 alone. A watch at the key's holder only
// says when to read again. It is set before the read, and the read is at the holder's present, so each write is seen by the one or ends the other.
//
// Catching up (F6). A feed that is behind the history checks its cursor before it says so. A link notes the period
// before a recovery of its ranges, or all of its own if it starts a chain after a loss, and a chain gives no changes
// since a time in that. A chain's cursors keep the proof of the one that their feed began at.
package feed
