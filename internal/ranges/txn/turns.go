package txn

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// This file has the rule of who goes first (X10, X12): nobody takes what an older transaction has locked or waits for.
// The one exception is a lock that a replay has taken on its way to a hotter one (X14).
//
// A transaction is under way while it has a part or a place in a commit queue. Then it waits only for younger parts
// and for the commits ahead of it, and otherwise gives up all that it has. Its parts count as no younger than those
// commits, so each wait for a part leads to a younger transaction. Any other transaction may wait for one that is under
// way, and for an older one. So no waits form a circle, and the oldest never gives up.

// StuckTime is the age of a part from which its waiters keep no other keys from later parts. Its anchor is then
// probably out of reach, which must not spread.
const StuckTime = 3 * time.Second

// ErrPassedOver is for a commit whose time is nearly up. It says nothing of the transaction's other copies.
var ErrPassedOver = api.Errorf(api.Code_OVERLOADED, "more transactions queue for these keys than can commit within this one's deadline")

var (
	commitOutranks = probe.New("commit_gave_way_to_lock")
	commitQueued   = probe.New("commit_queued_for_lock")
	passedOver     = probe.New("late_commit_passed_over")
	partHeldBack   = probe.New("part_gave_way_to_waiter")
)

// Party is a call that waits its turn in the range, from one try to the next.
type Party struct {
	Owner
	// holds is the key whose lock the call got at its last try.
	holds []byte
	// want is the part that it would be, while it waits for others' parts.
	want *Intent
	// late, if not zero, is when it may come to be passed over. It is woken then, while its caller can still be told.
	late time.Duration
}

// Wants reports whether later parts are being kept out of the call's way.
func (a *Party) Wants() bool { return a.want != nil }

// ownerIn leaves out the claim that was made up for a commit that came without one.
func (a *Party) ownerIn(p *Plan) Owner { return Owner{ID: a.ID, Claim: p.Txn.Claim} }

// Yields reports whether an attempt that is under way must give up rather than wait for a part. Nil always waits.
func Yields(a *wire.Attempt, to *Intent) bool {
	return a != nil && to.Part != nil && !to.Resolving && compareAttempts(a, to.Part.Attempt) > 0
}

// YieldsBehind is Yields for a committed part, which is written only once those that share its keys are decided (X9).
// To wait for it is to wait for them.
func (t *Table) YieldsBehind(a *wire.Attempt, to *Intent) bool {
	if a == nil || to.Commit == 0 || to.Resolving {
		return false
	}
	// By way of shared counters, it may wait for parts of any anchor.
	counters := t.Find(func(in *Intent) bool { return len(in.Part.GetAdds()) > 0 }) != nil
	return t.Find(func(in *Intent) bool {
		return in.Commit == 0 && Yields(a, in) && (counters || bytes.Equal(in.Part.Id.GetAnchor(), to.Part.Id.GetAnchor()))
	}) != nil
}

// compareAttempts puts the older first. It agrees with the order of locks' owners, also between those of one age. If
// parts and waiters were ordered differently, two transactions could give way to each other for ever.
func compareAttempts(a, b *wire.Attempt) int {
	return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.Nonce, b.Nonce))
}

func (a *Party) rank() *wire.Attempt {
	return &wire.Attempt{Priority: a.Claim.GetSince(), Owner: a.ID, Nonce: a.ID}
}

// AwaitPart returns a signal for when a part is decided, written or gone. Until the call is withdrawn or sent back, no younger part
// takes any of the plan's keys, or they might never all be free at once.
func (s *Scheduler) AwaitPart(a *Party, p *Plan, part *Intent, now time.Duration) *Signal {
	if now < part.Came+StuckTime {
		s.want(a, p)
	} else {
		s.Withdraw(a)
	}
	return part.Passable()
}

func (s *Scheduler) want(a *Party, p *Plan) {
	if a.want == nil || a.want.slot == 0 {
		a.want = a.wantOf(p)
		s.wants.Add(a.want)
	}
}

func (a *Party) wantOf(p *Plan) *Intent {
	return &Intent{Writes: p.Writes, Due: a.Leaves, Part: &command.Part{Id: &wire.TxnID{Anchor: p.Anchor}, Attempt: a.rank(), Reads: p.Guarded(), Adds: p.Adds}}
}

// AwaitCut is AwaitPart for a split at key, which wants no part on both its sides.
func (s *Scheduler) AwaitCut(a *Party, key []byte, part *Intent, now time.Duration) *Signal {
	if now >= part.Came+StuckTime {
		s.Withdraw(a)
	} else if a.want == nil || a.want.slot == 0 {
		a.want = &Intent{Due: a.Leaves, Part: &command.Part{Key: key, Attempt: a.rank()}}
		s.cuts.Add(a.want)
	}
	return part.Gone()
}

// Withdraw notes that a call no longer waits for parts.
func (s *Scheduler) Withdraw(a *Party) {
	switch {
	case a.want == nil:
	case a.want.Part.Key != nil:
		s.cuts.Delete(a.want)
	default:
		s.wants.Delete(a.want)
	}
	a.want = nil
}

// EndTurn notes that a commit across ranges has left keys that it has had since some time. One slow turn, or any
// that a fault has drawn out, says little of the next.
func (s *Scheduler) EndTurn(began, now time.Duration) {
	if took := now - began; took < PrepareTime {
		s.turns.Took(min(took, s.lastTurn), now)
		s.lastTurn = took
	}
}

// PassesOver reports whether a commit across ranges, or a part that is alone, should leave its turn to others that
// wait for its keys. As at a lock, that is so if its time is nearly up. The place is its own in the queue, if any.
func (s *Scheduler) PassesOver(a *Party, p *Plan, place *Queued, age, now time.Duration) bool {
	if a.late = 0; !s.turns.TooLate(now-age, a.Deadline, now) {
		if a.Deadline != 0 {
			a.late = s.turns.LastChance(now-age, a.Deadline) + 1
		}
		return false
	}
	waits := func(c *Queued) bool { return c != place && !c.Preparing && c.Expires > now && !c.absent(now) }
	passed := slices.ContainsFunc(p.Writes, func(w *command.Version) bool { return slices.ContainsFunc(s.Queue.byKey.findKey(w.Key), waits) }) ||
		s.wants.near(p, func(w *Intent) bool { return w.Part.Attempt.Owner != a.ID && w.Due > now && w.blocks(p) }) != nil
	if passed {
		passedOver.Hit()
	}
	return passed
}

// olderWant returns a call that a part for p would hold up, or nil. Of several it picks the youngest, so that
// they go on one after another.
func (s *Scheduler) olderWant(a *Party, p *Plan, now time.Duration) (last *Intent) {
	if s.wants.Empty() && s.cuts.Empty() {
		return nil
	}
	rank := a.rank()
	older := func(w *Intent) bool { return w.Due > now && compareAttempts(w.Part.Attempt, rank) < 0 }
	s.wants.near(p, func(w *Intent) bool {
		if older(w) && (last == nil || compareAttempts(w.Part.Attempt, last.Part.Attempt) > 0) && w.blocks(p) {
			last = w
		}
		return last != nil && p.large()
	})
	return cmp.Or(last, s.cuts.Find(func(w *Intent) bool { return older(w) && p.straddles(w.Part.Key) }))
}

// straddles reports whether the plan has keys both below cut and from it on.
func (p *Plan) straddles(cut []byte) bool {
	below := func(s *wire.Span) bool { return bytes.Compare(s.Start, cut) < 0 }
	return !p.Within(span.Span{End: cut}) &&
		(len(p.Writes) > 0 && bytes.Compare(p.Writes[0].Key, cut) < 0 || slices.ContainsFunc(p.Reads, below))
}

// AwaitLocks returns a signal to wait for if it is not yet the turn of a commit that is not under way. That is so if it
// shares its lock with commits that come before it, or writes what an older one has locked without having read that. One
// that has no lock waits for a younger owner too.
func (s *Scheduler) AwaitLocks(a *Party, p *Plan, now time.Duration) *Signal {
	a.holds = nil
	if scan := s.Spans.Against(p.Writes, a.Owner, now); scan != nil || s.Locks.Empty() {
		return scan
	}
	if key := p.EarlyKey(); key != nil {
		if earlier := s.Locks.Earlier(key, a.Owner, now); earlier != nil {
			return earlier
		}
	}
	var held, younger []byte
	for i, w := range p.Writes {
		switch owner, locked := s.Locks.OwnerOf(w.Key, now); {
		case !locked:
		case owner.ID == a.ID:
			held = w.Key
		case p.read(i):
		case owner.compare(a.Owner) < 0:
			return s.queueFor(w.Key, a, p, now)
		case younger == nil:
			younger = w.Key
		}
	}
	if p.Txn.LockOwner != 0 {
		return nil
	}
	if a.holds = held; held == nil && younger != nil {
		return s.queueFor(younger, a, p, now)
	}
	return nil
}

func (s *Scheduler) queueFor(key []byte, a *Party, p *Plan, now time.Duration) *Signal {
	commitQueued.Hit()
	a.commits = p.Txn.LockOwner != 0 || len(p.Writes) > 1
	s.Withdraw(a)
	return s.Acquire(key, a, now)
}

// Contested returns a key that the plan should leave to others, or nil: one that it read and would write, but
// that a queued commit writes first, or one whose lock's owner outranks it.
func (s *Scheduler) Contested(a *Party, p *Plan, now time.Duration) []byte {
	if s.Locks.Empty() && s.Queue.Empty() || !p.Txn.MayConflict() {
		return nil
	}
	for i, w := range p.Writes {
		if s.Queue.Len(w.Key) > 0 && p.read(i) && !bytes.Equal(w.Key, p.EarlyKey()) && s.Queue.Newest(w.Key, now) != nil {
			return w.Key
		}
		if rival, locked := s.Locks.OwnerOf(w.Key, now); locked && rival.ID != a.ID && p.read(i) && rival.Outranks(a.ownerIn(p)) {
			commitOutranks.Hit()
			return w.Key
		}
	}
	return nil
}

// GivesWay reports whether a part, or a decision that has no place in the queue, would spoil or hold up an older
// transaction. If the call is alone, and so not under way, it also gets a signal for its turn.
func (s *Scheduler) GivesWay(a *Party, p *Plan, alone bool, now time.Duration) (bool, *Signal) {
	if p.Anchor != nil {
		if w := s.olderWant(a, p, now); w != nil {
			partHeldBack.Hit()
			return true, s.behind(a, p, alone, w.Gone())
		}
	}
	if scan := s.Spans.Against(p.Writes, a.Owner, now); scan != nil {
		return true, s.behind(a, p, alone, scan)
	}
	if s.Locks.Empty() && s.Queue.Empty() {
		return false, nil
	}
	for i, w := range p.Writes {
		if c := s.Queue.older(w.Key, a.Claim.GetSince(), p.Anchor != nil, now); c != nil {
			return true, s.behind(a, p, alone, c.Gone())
		}
		rival, locked := s.Locks.OwnerOf(w.Key, now)
		switch {
		case !locked || rival.ID == a.ID || rival.compare(a.Owner) > 0 || p.read(i) && !rival.Outranks(a.ownerIn(p)):
		case alone:
			return true, s.queueFor(w.Key, a, p, now)
		default:
			return true, nil
		}
	}
	return false, nil
}

func (s *Scheduler) behind(a *Party, p *Plan, alone bool, turn *Signal) *Signal {
	if !alone {
		return nil
	}
	s.want(a, p)
	return turn
}

// older returns the last commit on key that began before since, is here, and would lose by a write of the key, or nil.
// A part would hold any of them up. A decision takes no time, and can only spoil one.
func (q *Queue) older(key []byte, since hlc.Timestamp, part bool, now time.Duration) *Queued {
	for _, c := range slices.Backward(q.byKey.findKey(key)) {
		if c.Since < since && (part || c.Spoilable) && c.Expires > now && !c.absent(now) {
			return c
		}
	}
	return nil
}

// Eldest returns a time before the beginning of all commits that c may come to wait for, also by way of others, or
// zero if there is none.
func (q *Queue) Eldest(c *Queued, now time.Duration) hlc.Timestamp {
	if !slices.ContainsFunc(c.Keys, func(key []byte) bool { return q.byKey.findKey(key)[0] != c }) {
		return 0
	}
	eldest := c.Since
	for _, earlier := range q.arrived[:slices.Index(q.arrived, c)] {
		if earlier.Expires > now {
			eldest = min(eldest, earlier.Since)
		}
	}
	return max(eldest, 2) - 1
}
