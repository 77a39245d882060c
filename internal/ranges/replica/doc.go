// Package replica is one copy of one range. It composes a Raft group (package consensus), the
// replicated state (command), the lease rules (lease) and, while it serves, a holder.
//
// A Replica belongs to one of its store's event loops, and apart from the methods that say otherwise
// is used only there. It never blocks that loop: slow work runs elsewhere and posts its result back.
// Requests do not pass through the loop; they find the holder through a published view.
//
// # Rules of hedged reads
//
// A router hedges a read whose holder is late: it also asks a follower, or only that while the holder stays silent.
// That asks the other voters, and each tells where its log ends. Every write that a client has heard of is in one log
// of any majority. The follower applies that far, and reads at its floor, or at a named time below that. No new write
// can land there (L6), so it records nothing.
//
//   - H1: A majority tells after the read has come, with one descriptor of plain voters. None is in doubt, odd, damaged
//     or sealed out, or has yet to apply the log as of its vouching.
//   - H2: The follower first applies up to the end of the longest of their logs, less last entries that only move the
//     lease.
//   - H3: A majority that has an entry durable, each while in that entry's term, may commit it without the leader,
//     unless it changes the range's state.
//   - H4: A holder's read passes a write in flight only within 25 ms of its proposal. A follower's answer leaves no
//     sooner than 25.5 ms after the last entry that it could show has come.
//   - H5: A follower leaves to the holder the keys of a part, a promised import or a reservation, a frozen range, a
//     standby, and whatever the holder would refuse.
//   - H6: A replica leaves doubt only once it has, or the holder has committed by acknowledgements, all that was in the
//     holder's log when that could first vouch for it.
//
// Two halves (H4, H6). A follower may show a write before its holder knows that it has committed, and what it tells is
// an acknowledgement that the holder never sees. So both sides have a part, and a setting reaches nodes one by one. A
// leader therefore says in its claims that it keeps H4 and H6, for the rest of its term. Followers agree on no entry,
// and show none, of a holder that has not.
//
// The timestamp. An idle range's floor is old, and fresh for no other keys. So a read of the present is hedged only if
// its caller goes on from no timestamp. That leaves out a scan's first page of several, and gets and scans over HTTP
// and KV without waybill-any-time.
package replica
