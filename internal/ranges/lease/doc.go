// Package lease decides who may serve a range, and up to which timestamp.
//
// Support is between pairs of stores (package liveness). A follower turns it into backing for one
// range's leader, once a term, and from then on the lease lasts as long as the support does, with no
// message for the range itself. Backing is the follower's side of this and Tenure the leader's.
// Nothing here does I/O.
//
// # Rules of leases
//
// A lease costs no message of its own. Instead, stores that share ranges ask each other for support four times a
// second: a promise, on monotonic clocks, not to replace the asker for 1.8 s. A follower backs its range's leader once
// a term, and the lease then lasts as long as the support.
//
//   - L1: Only the Raft leader holds the lease, once a lease record of its own term has applied.
//   - L2: While a follower backs a leader it neither votes nor campaigns, except in a handoff that this leader ordered.
//   - L3: Support that has lapsed, or met a restart, never resumes, and nor does the backing that rested on it.
//   - L4: A holder serves no timestamp above the ceiling that a majority has durably granted it.
//   - L5: A write commits above the range's high-water mark, which every read raises.
//   - L6: A new write applies only above the range's replicated floor, which never falls.
//   - L7: A holder hands off only after it has ended its lease for good, and has put its high-water mark in the log as
//     the floor.
//   - L8: A split, merge or replica change pauses the range, and raises the floor to the high-water mark in the same
//     entry.
//   - L9: After a failover, the floor rises to the ceilings that a majority granted the last holder, and the new one
//     lets its clock pass it.
//   - L10: A leader that cannot serve does not keep its range from electing another.
//   - L11: A leader that has claimed to need permits serves and vouches only while a majority gives those too, and only
//     up to their ceilings.
//   - L12: A follower revokes its backing of such a leader only once its last permit has run out.
//   - L13: A permit lists the revocations that its taker has not acknowledged, and they take effect first.
//   - L14: A follower that has revoked reports its permits' ceiling, but no less than the leader's claims said it had
//     already allowed, or than the ceilings of ended epochs. One that was vouched for reports no less than its voucher said.
//
// Proposals (L1). They are never forwarded or renumbered, so an entry that an old holder proposed cannot turn up after
// the next one's lease record.
//
// Support (L2 to L4). A store asks for support only after a write to its disk, so one whose disk hangs loses its
// leases. So does one with a read that has hung for 6 s, if its ranges have sound majorities without it. Each grant
// carries a ceiling, and belongs to an epoch, which a lapse or a restart ends. A restarted store waits out the 1.8 s
// that it may have promised before.
//
// Permits (L11 to L14). A permit is a promise between two stores to revoke nothing for 55 to 80 ms, or for six round
// trips if that is longer. It rides in replication's packets, takes no disk write, and ends nothing when it lapses. An
// idle store has none, so its next request waits for one round trip. A caller that has no answer from a holder says so
// to a follower, which hails that store. If the store stays silent for 20 ms in which the follower itself runs, the
// follower polls the others. One that finds the same revokes that one range and promises its vote, and then so does the
// candidate. Ranges that nobody waits for, and replicas in doubt, go by support alone.
//
// Three timestamps (L4 to L9). The high-water mark is only in the holder's memory, so reads cost no write. Each write
// raises the floor, and snapshots carry it too. A handoff shows both at work, and the ceiling. A merge first freezes
// the right range, which binds its later holders too.
//
// Late votes (L2). An heir that lacks the holder's vote polls the others after a second, or after 100 ms if a request
// waits and they are quick. Its poll names the lease that the order has ended, so they no longer back that.
//
// Backlogs. A new holder must apply all entries before its lease record (L1). So if the log has had a bulk entry or 4
// MiB since a follower last said what it has applied, the holder asks again before it hands off, and serves meanwhile.
// After 500 ms it refuses the move, if another replica could take the lease. So it does while that store is seconds
// behind with such entries in any other range that this one leads. A replica with a backlog also campaigns last.
//
// Hot keys. A handoff carries no commit queue. So if commits there build on each other, the holder first grants no new
// locks, and lets them finish for up to 500 ms. Before that, such a lease stays for eight times as long as its commits
// take, up to a second.
//
// Stepping down (L10). Such a leader steps down, and keeps telling its followers that they no longer back it until a
// new one is elected. If its replica is removed first, its store tells them when asked. A store that stops cleanly
// tells them once. A store that cannot hear a peer lets that peer's support lapse. A holder also steps down if its
// entries have waited for 5 s with no follower gaining ground. It waits 2 s more for each MiB that its store is
// replicating, up to a minute. If no election follows within a second, its store lets those followers' support lapse.
//
// # Old disks
//
//   - R6: A restarted replica is in doubt, and decides no election that its forgetting could change, until a holder
//     that serves vouches for it.
//
// An old disk is one that was put back: the node starts from an earlier copy of its store, such as a volume's snapshot.
// One old disk in a range loses no write and gives no wrong answer. The other two replicas go on. The node is usually
// found out (R4), and gets fresh replicas. If one of those two is absent, the range usually waits for it.
//
// Raft is safe because any two majorities share a replica, which remembers its votes and entries. A replica that has
// restarted may have forgotten some, and cannot tell. Nor can its peers always. So every restarted replica is in doubt,
// and treated as old, until a holder vouches for it (R6).
//
//  1. Electing. The votes must be decisive: two that are not in doubt, or all three. Whichever one disk is old, they
//     then share with every earlier majority a voter that has forgotten nothing, so Raft's argument holds: the winner
//     has every committed entry, and is the first in its term. A vote in doubt counts only in a campaign that began
//     after its sender's start, so that no vote is older than the forgetting. In a joint configuration both halves must
//     be decisive. Reports of ceilings (L9) are weighed in the same way.
//  2. Following. A replica in doubt may have forgotten a vote for a later term, so it acknowledges and backs only a
//     leader that it has voted for since it started. Any other must first vouch for it.
//  3. Vouching. A holder has committed an entry of its own term, so a majority has all earlier ones, and its lease
//     shows that there is no later term. It also knows what the follower has acknowledged to it, and a follower that
//     has less is old. Nothing else that the follower may have forgotten matters any more, but what it has told others
//     (H6). The holder itself is out of doubt once it serves.
//  4. Telling. The follower may be a copy whose original still runs. So heartbeats pass on the news of each start. A
//     store puts it in the log's note liveness/starts before it answers, and then refuses every incarnation that does
//     not descend from that one. A leader lets a replica in doubt follow only once the range's other stores have
//     answered, unless a seal keeps them out.
//
// Of five voters, those of one zone may be old together. So votes are decisive if three are left without any one zone's
// that are in doubt, and a lost disk excuses only other zones. A holder of five can keep its lease beside a campaign,
// and vouch for a voter that has forgotten its vote. So a candidate counts a vote only while its sender's support
// lasts, and a holder vouches only once an earlier run's has ended.
//
//   - A range that split off after the holder vouched for its parent is out of doubt because no earlier incarnation can
//     have known it.
//   - The start after a clean stop beside a silent node is out of doubt because the stop's last write named another
//     store as voucher. Every start from that disk reports to it before taking part in a range. So the voucher can tell
//     the first such start, which has nothing to forget.
//
// While the voucher is silent, a replica goes on in doubt once all the other voters that it had at the stop have
// checked the disk. So the voucher's word counts for it only with the check of one of them. A holder can also vouch for
// any replica without it. The voucher's word also counts only if some peer is known to have been running at each moment
// since the stop. Otherwise the silent node may have been recovered without them.
//
// Where a voter's store has been replaced or abandoned, that is the range's one lost disk, and a majority of the others
// is decisive. That ends if gossip shows that one of their disks has been put back since (F4), because the range may
// have moved on with the lost store's help. A store that was silent at the replacement may have been put back unseen,
// so it is excused only by node abandon.
//
// An only voter asks nobody for a vote, so it waits instead for the checks of its learners and of all members, and for
// an answer from each address of its join list. A learner stores that voter's position before anything that it takes
// from it, and the voter stores the learner's promotion as committed. So a copy is either found out, or knows that it
// is not alone.
//
// Half-dead holders (L10). One that can send but not receive says so, and then counts as silent. So does one with a
// loop that has made no step for 250 ms, if all its peers keep up. One whose followers have had an entry for 150 ms
// that its own disk lacks steps down, if their disks are quick.
package lease
