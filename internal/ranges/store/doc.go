// Package store runs all the replicas of one node, over one engine and one log.
//
// A few event loops share the replicas among them, and run on the node's reactor, as one task while that keeps up.
// One beat decides when the log syncs what they have written, and when their messages leave, in one packet for each peer.
// Requests run on their callers' goroutines, and get one of their own only if they must wait.
//
// # Rules of replication
//
// While nothing goes wrong a range is steady: a small state machine appends, acknowledges, commits and hands off, with
// Raft's own messages. Etcd's Raft runs only for elections, changes of replicas, lost messages and followers that lag.
// A follower that is absent or has missed entries is left aside, and sent nothing. A store recalls those at 50,000
// entries a second, or at once if a majority needs them, so that a returning node does not hold up its peers. That node
// gets no leases until it has caught up. A slow store that answers late is rationed: it stays aside wherever the others
// are a majority, and gets its entries in portions, no faster than it answers. An idle range has no goroutine, tick or
// message. Replicas change through a learner and a joint configuration. A snapshot is a copy of the applied state; the
// receiver installs it and reopens the range as after a restart.
//
//   - R1: The Raft log drops no entry whose writes the engine has not flushed.
//   - R2: After a crash, a replica's readable rows are exactly those of its stored applied index.
//   - R3: No read or snapshot mixes two states of a range.
//   - R4: A store takes no further part once a peer has shown that its log went back.
//   - R5: A wrong route costs time, but never a right answer.
//   - R7: No successor leads by a handoff unless its log ends where its leader's did, and no replica asks for a vote or
//     leads before its own is durable, or votes against Raft's rules.
//   - R8: When etcd's Raft takes over from the steady state, it starts from the log alone, and sends nothing until that
//     log is durable.
//   - R9: Nothing large is sent unasked.
//   - R10: A range's stores keep the entries that a replica will need to catch up, within a bound.
//   - R11: Only current replicas count for status, the end of a drain and a node's readiness.
//   - R12: A damaged replica keeps its log and its votes until its range can do without them.
//   - R13: A node deletes no store that it has set aside while that may hold the only copy of a write.
//   - R17: A holder proposes nothing that is over a limit of the replicas' stores.
//
// Crashes (R1, R2). The engine has no log of its own. Each write, even that of a whole file, is stored together with
// its applied index, and after all earlier ones. Only two things may run ahead: a file of new hidden rows, and part of
// a collection. Neither changes a read, and doing either twice changes nothing. Replicas may thus differ in their
// garbage. The records of parts and attempts seldom last, so they stay in memory until the index is next stored, and
// are stored with it.
//
// Reads and routes (R3, R5). A read checks afterwards that its range is unchanged. A snapshot takes state and rows from
// one pinned view. The directory is a hint, in which the highest generation wins. So a range checks its bounds on each
// request and again at apply, and scans resume by key.
//
// Finding an old disk (R4). Each start of a store is a new incarnation. Its peers compare its log with the position
// that they remember. A node with an old or empty disk sets that aside, and rejoins with a new store: its next life. A
// peer answers on the stream that asked, so if two processes run from one store, the loser hears it too.
//
// Handing off (R7). A leader votes for its successor in the next term, unasked, and says where its log ends. The
// successor counts that vote only if its own log ends there. When one of three voters is lost, the other two hold
// Raft's poll and vote in the steady state, and the leader later sends the third what it has missed. Longer backlogs
// and all other elections go to etcd's Raft.
//
// Large entries (R9). An append of 128 KiB goes as a header that names its last entry's index and term. A follower that
// lacks the entries fetches them once it has room, and the leader's log gives it only those that the header named.
//
// Catching up (R10, R11). While a snapshot is on its way, and until its receiver has caught up, the stores keep the
// entries after it. While a replica is away they shelve its entries. Those reach it as appends of its leader, which
// Raft checks like any other. A replica is current if it is vouched for, backs its holder, and gets each entry within 2
// s.
//
// Damage (R12). A damaged replica, or a store that cannot flush, hands its leases on, but still votes and acknowledges.
// A replica that cannot be read, or cannot apply an entry, asks for a copy. The copy may take it back to an earlier
// point of its log, but not past a split, merge or change of replicas. Damage that was only failed reads ends once
// those places can be read. An odd replica serves nothing even if it leads, and neither sends a copy nor asks for one.
// One function, lease.Condition.Standing, ranks replicas for handoffs and campaigns. Its store keeps the keys in
// question in the log's note odd, as JSON, and each of its backings tells the leader.
//
// A log with a bad frame starts from a later checkpoint, which repeats every vote and where each log ended, if the
// engine has applied all up to there. That is what a cut would have left, so R6 has no new case.
//
// A store with damage that no copy mends is given up only if all other voters of its ranges are current, a sound node
// holds each range, and none of those nodes says that it may go too. It says so itself before it asks, so of two that
// ask at once, at least one sees the other.
//
// Deleting an old store (R13). That takes three things. The node needs the room. The store's ranges were served without
// it, though it was not abandoned. And every range has two current replicas on sound nodes.
package store
