// Package txn holds what a holder knows of transactions: what one of them does (Plan), which are
// in the log or prepared (Table), who waits to read a key (Locks) or to commit (Queue), and which goes next
// (Scheduler). Nothing here does I/O, and only Records is safe for concurrent use.
//
// Throughout, a span given as start and end with an empty end is the one key at start.
//
// # Rules of transactions
//
// Transactions are optimistic: every commit is validated in full before it is proposed. Locks and queues only save
// retries, and may be lost.
//
// A lock is given up as soon as its commit reaches the holder. Only one that a long run is renewing stays until the
// decision, so that a split or a handoff lets no writer in. The holder also notes such locks in the log once a second,
// for its successor after a failover. If the commit crosses ranges, the holder tries it on its own keys before anything
// is prepared. It then has a place in the commit queue, where later commits of the same keys wait behind it. They wait
// for one whose parts are being prepared for 500 ms at most, or for as long as its locks last.
//
//   - X1: A transaction commits only if all that it read, in every range, has met no change and no recovery up to its
//     commit timestamp.
//   - X2: Only its anchor decides a part, and any holder can get that decision without the coordinator.
//   - X3: No read sees an undecided part's writes, or passes one that could commit at or below it.
//   - X4: A commit applies at most once, however often it is sent.
//   - X5: A write that was computed from one still in flight applies only if that one does.
//   - X6: A backup of all keys holds the outcomes under callers' own IDs, and a restore of all keys replaces them.
//     Where only some keys go to another cluster, those IDs are refused.
//   - X7: A missing outcome means "not committed" only for the time since which the range has every outcome.
//   - X8: A run that has read early sees one state, and nothing comes out of it unless that value commits.
//   - X9: Parts share a key only if they write it without reading it, and either have the same anchor or meet X13.
//   - X10: No transaction takes a key that an older one has locked or waits for, except in five bounded cases.
//   - X11: No transaction commits above the limit of a vote that was given before its part was durable.
//   - X12: No waits between transactions form a circle.
//   - X13: Parts share a counter only if all just add to it, no choice of them can overflow it, and their timestamps
//     must differ.
//   - X14: A replay waits only for a lock that ranks above all its own.
//   - X15: Whatever passes a written part sees its writes, and lies after it in the log and in time.
//   - X16: A part that a split has divided is written only after its pieces.
//   - X17: No caller hears of a commit that shares a counter until that counter's holder knows its timestamp, or every
//     clock has passed that.
//
// Parts (X1, X3). Every range validates its own reads. A part locks what it read and wrote, and its resolution protects
// those reads up to the commit timestamp. Until then its writes stay outside the versioned data.
//
// Divided parts (X16). A split waits for a part that has keys on both its sides. If the anchor is out of reach, which
// takes 3.5 s or more to tell, it divides the part, and each half locks its own keys. The anchor knows only the first
// half, and forgets a commit once that is resolved. So that half lists the other as a piece, and resolves it first. It
// passes an abort on too, without waiting.
//
// Written parts (X15). A part is written once it has committed and its resolution is proposed. The part and the
// decision are both durable by then, so any later holder would store the same versions. Gets and commits take those for
// stored, and do not wait for the round, nor for the one that removes an aborted part. A commit that read such a key
// before it conflicts at once. Scans, exports and refreshes of such reads still wait.
//
// A dead coordinator (X2). A part names its anchor. When asked, the anchor gives the outcome or else bars that attempt:
// it records durably that the attempt can never commit. A part that is in the way is barred after 30 ms if its anchor
// has a new holder, and otherwise after 500 ms. It gets longer if its transaction has been retrying under the same
// lease, and waits for no range that lacks a holder. While one is in the way, the holder asks about all parts of that
// age at once. It bars the others if their anchors have new holders, or after 3 s more. A holder that has heard of a
// part's commit writes the part in its turn, with or without the caller. The anchor keeps a committed attempt's record
// until every part is durably resolved.
//
// Outcomes (X4, X6, X7). The outcome is stored with the write, under the transaction's ID, at the anchor key. A retry
// that is too old to be recognised is refused. A range has every outcome since its last expiry of outcomes, recovery or
// restore. A generated ID names its cluster, so no other cluster calls it uncommitted.
//
// The outcome under a caller's own ID is a row, written at the commit timestamp. Such a transaction is told of a
// conflict only with a write that is durable, so no other copy of it can commit afterwards. Each range that it writes
// keeps a receipt for as long. A recovery turns the outcome into a refusal if it has lost the outcome but not a
// receipt, or may have lost writes. That refusal holds from the commit's time on.
//
// Writes in flight (X5). A write need not wait for the last one's replication. Only a get or scan of the present may
// pass a write in flight, by reading below it (H4) or by reading early. A scan passes no part.
//
// Early reads (X8). One read of a run of Update may see a write that is not yet durable: its first, or that of a
// replay's hottest key. The run's commit then has the condition that the key holds that value, and that the transaction
// which it saw has committed. Before the run reads on, returns or panics, it waits until that value has committed. If
// it does not commit, the run is thrown away. No early read sees a commit that has been barred, or one whose
// conditions, gets and adds its anchor has not all tried, or one that rests on such a commit. An add is assumed in
// place of a trial if a recent commit of the key left that counter within the bounds for sharing (X13), and each commit
// since has built on the one before. All their other reads must hold at that commit's time, as must those of a run that
// sees them. Its state is then one in which the whole chain succeeds.
//
// A replay makes its other reads as of the early one. Those reads, and the reads of all undecided commits that it
// builds on, must hold at one timestamp, and none of those commits may write them. The run then sees what it would if
// those commits had run one by one. At most 256 commits of a key are built on in this way.
//
// Shared keys (X9, X13). Parts that share a key are written in the order of their commit timestamps, and no read passes
// below one that has committed. So those timestamps must differ, as they do under one anchor. Counters are shared
// across anchors too. The last bits of such a commit's timestamp are its anchor's slot, one of 16,384, and parts of
// different anchors share only if their slots differ. Each sum is worked out when its part is written.
//
// Early votes (X11). A part that only reads may vote before it is durable. That vote holds only up to a timestamp
// within the lease's ceiling. A later holder thus either has the part, or starts above that timestamp (L9). Reads under
// a caller's own ID get no such vote (X4).
//
// # Who waits for whom
//
// A transaction can wait in two stages: for locks while its function runs, and for other commits once it is under way,
// which means that it has a prepared part or a place in a commit queue. Its age counts from its first run, or call of
// its function, so a retry keeps its place.
//
//   - A read outside a transaction takes no lock, and waits for none. It waits only for an undecided write of its keys,
//     an import's included, that could commit at or below its time (X3, X5, I2).
//   - A transaction that holds nothing may wait for whoever is in its way, older or younger. Nobody can be stuck behind
//     it.
//   - One that holds something could deadlock, so it waits only as these lists say.
//
// Before it is under way, it holds only locks. It meets another transaction's lock in one of three ways:
//
//   - It wants another lock, by age. It waits: for an older owner. Otherwise: it takes the lock from the younger owner
//     (wound-wait), whose commit will probably conflict.
//   - It wants another lock, by rank. It waits: only in a replay, and only for a key that ranks above all that it has
//     locked. Otherwise: it does without the lock. If that mattered, it lets go of its locks and starts again.
//   - It commits a write of that key. It waits: for an older owner. But if it has read the key, it conflicts and runs
//     again. Otherwise: it goes ahead of the younger owner.
//
// Go's Update begins by rank. Its first run shows which keys the function wants. If those are contended, a replay locks
// them all beforehand, and calls the function again. A key's rank is how contended it is, so the hottest is locked
// last, for the shortest time (X14). Uncontended keys are taken afterwards, with no wait.
//
// Everything else goes by age: Begin, all other languages, and an Update that scans, reads over 32 keys, takes over 50
// ms or has had eight replays. Where the two orders meet, one that goes by age takes a replay's lower locks, whichever
// is older. Having a lock, a transaction may still wait for that key's commits that are under way. One from Begin takes
// over the age of one in the same client that began with the same read and has just had a conflict.
//
// Once it is under way, it waits for no lock. A part is in its range's log, and cannot be taken away like a lock. So
// here the older waits, and the younger gives way (wait-die):
//
//   - It meets a commit ahead of it in the queue, or a younger transaction's part: it waits.
//   - It meets an older transaction's part or lock, or keys for which an older one or a split waits: it gives way: it
//     drops all its parts and places, waits for its turn there holding nothing, and prepares again.
//
// For example, Old has locked a and Young b, by age, and each wants the other's key. Young waits for a, and Old takes
// b. Had they prepared parts there instead, Old would wait for b, and Young would drop it. Old commits first either
// way.
//
// No circle (X12). Waits for locks all lead to an older owner, or all to a higher rank. Any of them may end at a
// transaction under way, but none leads back from there. Waits for parts all lead to a younger transaction. A wait in
// the queue could lead to an older one, so a transaction's parts count as no younger than the commits ahead of it.
//
// Oldest first (X10). A free lock goes to its oldest waiter, and the oldest transaction gives way to no other, so none
// starves. After two conflicts a transaction's scans lock their pages too. A waiting call goes back to its sender after
// a second, and nobody waits for its return. The exceptions:
//
//   - A waiter whose time is nearly up is passed over, be it at a lock, in the commit queue or behind a part. If that
//     is so of all at a lock, the one with the most time left goes first.
//   - A waiter that has other locks may get a lock out of turn, at most three times in a row.
//   - A replay may lose its lower locks, as above. Until it has read the first of those keys, it also lets up to 16
//     early readers pass, unless they are over 0.5 s younger.
//   - A transaction that writes one key and reads none takes no turn to speak of. Once it has waited for 0.5 s it goes
//     next, up to 16 in a row.
//   - A commit that has read a key, took no lock, and is not from Update has no age to queue by. It goes ahead of an
//     owner that is in its first run.
//
// Whatever its age, a transaction also gives way rather than keep its keys through a wait that may be long: for a
// promised import (I2), for a part that its anchor has long failed to decide, or for a range that it knows to lack a
// holder. Imports have waits of their own.
//
// A handoff carries neither waiters nor queued commits. So a holder that has a chain of those, or a waiter of over 0.1
// s, keeps its lease for up to a second in all. It then grants no new locks, and hands off once their owners have
// finished, or after 0.5 s.
//
// Bookings (X10, X12). A transaction with over eight parts would give way again and again, each time in another range.
// So it books its keys in all of them, and prepares once it is the oldest in each. A booking keeps only younger parts
// away, is not replicated, and lapses after 2 s unless it is renewed. With bookings, a transaction waits for parts and
// older waiters. To wait for a lock, it cancels them. A first attempt books only while over a third of such
// transactions at its node must wait.
package txn
