package rules

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// X10, X12, X14: transactions lock keys by age, by rank or without waiting, and then prepare parts, also on keys that they
// have not locked. One that gives way waits alone, or books all its keys.
// The holders' clocks stand still, so no lock ends by itself, and a call goes on only if it is woken.
// A circle of waits would thus last for good. Still every transaction ends.
func TestWaits(t *testing.T) {
	simulate(t, waits, "waited for a lock", "refused", "waited for a part", "yielded", "fell back on its age", "passed one that climbs", "waited with a booking")
}

// still is the holders' time.
const still = time.Millisecond

type manner int

const (
	byAge manner = iota
	byRank
	withoutWaiting
)

// maze has a range for each key.
type maze struct {
	*run
	ranges [5]txn.Scheduler
	ended  int
}

type walker struct {
	*maze
	manner manner
	books  bool
	owner  txn.Owner
	// It locks some keys in order, and writes those and others.
	locks, writes []int
	parts         map[int]*txn.Intent
	refusals      int
}

func keyOf(n int) []byte { return []byte{'u', byte('a' + n)} }

func waits(r *run) {
	const count = 30
	m := &maze{run: r}
	for _, age := range r.Perm(count) {
		w := &walker{maze: m, manner: manner(r.IntN(3)), books: r.oneIn(3), writes: r.Perm(len(m.ranges))[:1+r.IntN(4)]}
		w.locks = slices.Clone(w.writes[:max(len(w.writes)-r.IntN(3), 0)])
		w.owner = txn.Owner{Claim: &wire.Claim{Since: hlc.Timestamp(1 + age)}, Leaves: time.Hour}
		r.after(r.upTo(100*time.Millisecond), w.begin)
	}
	r.until(time.Minute)
	r.check(m.ended == count || len(r.events) > 0, "%d transactions wait for each other", count-m.ended)
	r.check(m.ended == count, "%d transactions keep starting again", count-m.ended)
}

// at runs a step in a range, and then the calls that this has woken.
func (m *maze) at(n int, step func(*txn.Scheduler)) {
	m.hop(func() {
		s := &m.ranges[n]
		step(s)
		for woken := s.Room.Next(); woken != nil; woken = s.Room.Next() {
			woken.Call.(func(*txn.Scheduler))(s)
		}
	})
}

// call repeats a step each time that the signal which it returns has come.
func (m *maze) call(n int, step func(*txn.Scheduler) *txn.Signal) {
	var try func(*txn.Scheduler)
	try = func(s *txn.Scheduler) {
		if on := step(s); on != nil {
			s.Room.Park(&txn.Waiter{Call: try, Until: time.Hour}, on)
		}
	}
	m.at(n, try)
}

func (w *walker) begin() {
	w.owner.ID, w.owner.Claim = w.Uint64(), &wire.Claim{Since: w.owner.Claim.Since}
	if w.manner == byRank && !w.oneIn(3) { // Otherwise its client has the wrong idea of the heats.
		rank := func(n int) uint64 { return wire.Rank(keyOf(n), w.ranges[n].Locks.Heat(keyOf(n), still)) }
		slices.SortFunc(w.locks, func(a, b int) int { return cmp.Compare(rank(a), rank(b)) })
	}
	w.lock(0, 0)
}

func (w *walker) lock(i int, holds uint64) {
	if i == len(w.locks) {
		w.attempt(false)
		return
	}
	w.owner.Claim = &wire.Claim{Since: w.owner.Claim.Since, Several: i > 0}
	key, o := keyOf(w.locks[i]), w.owner
	if w.manner == byRank {
		o.Holds, o.Climbs, o.Early = holds, i+1 < len(w.locks), i+1 == len(w.locks)
	} else if w.manner == withoutWaiting && i > 0 {
		o.Holds = wire.TopRank
	}
	w.call(w.locks[i], func(s *txn.Scheduler) *txn.Signal {
		if s.Locks.Refuses(key, o, still) {
			w.refused()
			return nil
		}
		before, _ := s.Locks.OwnerOf(key, still)
		if turn := s.Locks.Acquire(key, o, still); turn != nil {
			w.note("waited for a lock")
			s.Locks.Meet(key, still)
			return turn
		}
		if before.Climbs && o.Early {
			w.note("passed one that climbs")
		}
		_, written := s.LockingRead(key, o.Early, still)
		if written == nil {
			w.lock(i+1, max(holds, wire.Rank(key, s.Locks.Heat(key, still))))
		}
		return written
	})
}

func (w *walker) refused() {
	w.note("refused")
	w.manner, w.refusals = byRank, w.refusals+1
	if w.refusals > 2 {
		w.note("fell back on its age")
		w.manner = byAge
	}
	w.release()
	w.begin()
}

func (w *walker) release() {
	o := w.owner
	for _, n := range w.writes {
		w.at(n, func(s *txn.Scheduler) { s.Locks.Release(keyOf(n), o, still) })
	}
}

// attempt prepares a part for each write. If alone, the first may wait its turn.
func (w *walker) attempt(alone bool) {
	w.parts = map[int]*txn.Intent{}
	w.prepare(0, &wire.Attempt{Nonce: w.Uint64(), Priority: w.owner.Claim.Since, Owner: w.owner.ID}, alone)
}

func (w *walker) plan(n int) *txn.Plan {
	t := &wire.Txn{Writes: []*wire.Write{{Key: keyOf(n)}}}
	if len(w.locks) > 0 {
		t.LockOwner, t.Claim = w.owner.ID, w.owner.Claim
	}
	plan, _ := txn.NewPlan(t)
	plan.Anchor = []byte{byte(w.owner.Claim.Since)}
	return plan
}

// book waits in all ranges at once, and then makes an attempt.
func (w *walker) book() {
	left, refused := len(w.writes), -1
	for i, n := range w.writes {
		party, plan := &txn.Party{Owner: w.owner}, w.plan(n)
		w.call(n, func(s *txn.Scheduler) *txn.Signal {
			s.Book(party, plan, keyOf(n), still)
			come, turn := s.AwaitBooked(party, plan, still)
			if turn != nil {
				w.note("waited with a booking")
				return turn
			} else if !come {
				refused = i
			}
			left--
			if left == 0 && refused < 0 {
				w.attempt(false)
			} else if left == 0 {
				w.waitAlone(refused)
			}
			return nil
		})
	}
}

// waitAlone has the i-th write go ahead.
func (w *walker) waitAlone(i int) {
	for _, n := range w.writes {
		w.at(n, func(s *txn.Scheduler) { s.EndBookings(w.owner.ID) })
	}
	w.writes[0], w.writes[i] = w.writes[i], w.writes[0]
	w.attempt(true)
}

func (w *walker) prepare(i int, attempt *wire.Attempt, alone bool) {
	if i == len(w.writes) {
		w.resolve()
		w.ended++
		return
	}
	n := w.writes[i]
	plan := w.plan(n)
	id := &wire.TxnID{Anchor: plan.Anchor}
	party := &txn.Party{Owner: w.owner}
	w.call(n, func(s *txn.Scheduler) *txn.Signal {
		s.EndBookings(party.ID)
		yields, turn := s.GivesWay(party, plan, alone, still)
		if in := s.Intents.Blocker(plan); !yields && in != nil {
			yields = !alone && txn.Yields(attempt, in)
			if !yields {
				w.note("waited for a part")
				turn = s.AwaitPart(party, plan, in, still)
			}
		}
		if turn != nil {
			return turn
		}
		s.Withdraw(party)
		if yields {
			w.note("yielded")
			w.resolve()
			if w.books {
				w.book()
			} else {
				w.waitAlone(i)
			}
			return nil
		}
		s.Release(party, plan, still)
		w.parts[n] = &txn.Intent{Writes: plan.Writes, Part: &command.Part{Id: id, Attempt: attempt}}
		s.Intents.Add(w.parts[n])
		w.prepare(i+1, attempt, false)
		return nil
	})
}

func (w *walker) resolve() {
	for _, n := range w.writes {
		if part := w.parts[n]; part != nil {
			w.at(n, func(s *txn.Scheduler) { s.Intents.Delete(part) })
		}
	}
}
