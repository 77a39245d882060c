package txn

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// MaxChain bounds the commits on one key that are not yet durable when another is built on them.
const MaxChain = 256

var (
	chainFull      = probe.New("early_read_met_full_chain")
	commitOutranks = probe.New("commit_gave_way_to_lock")
	commitQueued   = probe.New("commit_queued_for_lock")
)

// Scheduler is all that a holder knows of the transactions under way in its range, and decides which of them
// goes next. Safety rests on Intents alone: the locks and the queue only save retries.
type Scheduler struct {
	Intents  Table
	Locks    Locks
	Queue    Queue
	Spans    SpanLocks
	Room     Room
	Departed Departed
	// awaited has the hashes of the last few keys on which requests waited for a part.
	awaited [4]uint64
}

// LockingRead says how a locking read goes on once it has its lock: with a row that is not yet durable, after a
// wait or, if both are nil, as any other read.
func (s *Scheduler) LockingRead(key []byte, early bool, now time.Duration) (*wire.Row, *Signal) {
	if early && s.Intents.PreparedWriter(key, nil, anyTime) == nil {
		if first := s.fullChain(key); first != nil {
			chainFull.Hit()
			return nil, first
		}
		row := s.Queue.Newest(key, now)
		if row == nil {
			row = s.Intents.Newest(key)
		}
		if row == nil || len(row.Value) <= wire.MaxEarlyBytes {
			return row, nil
		}
	}
	if c := s.Queue.Writer(key, now); c != nil {
		return nil, c.Gone()
	}
	if in := s.Intents.Writer(key, nil, anyTime); in != nil {
		return nil, in.Gone()
	}
	return nil, nil
}

// fullChain returns a signal for the first commit on key if no more may be built on them, and otherwise nil.
func (s *Scheduler) fullChain(key []byte) *Signal {
	queued, intents := s.Queue.byKey.findKey(key), s.Intents.byKey.findKey(key)
	if len(queued)+len(intents) < MaxChain {
		return nil
	}
	// Parts that only read the key are no links of the chain.
	inFlight := slices.DeleteFunc(slices.Clone(intents), func(in *Intent) bool { return in.Part != nil })
	switch {
	case len(queued)+len(inFlight) < MaxChain:
		return nil
	case len(inFlight) > 0:
		return inFlight[0].Gone()
	}
	return queued[0].Gone()
}

// Party is a commit or a prepare that has come to the range, from one try to the next.
type Party struct {
	Owner
	// queuedFor is the key whose lock a commit that took none of its own has had to ask for.
	queuedFor []byte
	// holds is the key whose lock the call got at its last try.
	holds []byte
}

// Acquire is [Locks.Acquire] for a call that may have to wait for something else once it has the lock.
func (s *Scheduler) Acquire(key []byte, a *Party, now time.Duration) *Signal {
	turn := s.Locks.Acquire(key, a.Owner, now)
	if a.holds = nil; turn == nil {
		a.holds = key
	}
	return turn
}

// Park has a call wait for a signal. It keeps its lock meanwhile.
func (s *Scheduler) Park(w *Waiter, on *Signal, a *Party) {
	if a.holds != nil {
		s.Locks.keep(a.holds, a.Owner)
	}
	s.Room.Park(w, on)
}

// Expire wakes the calls that have waited too long, or for a lock or a queued commit whose time is up.
func (s *Scheduler) Expire(now time.Duration) {
	s.Locks.expire(now)
	s.Spans.Release(0, now)
	s.Queue.expire(now)
	s.Room.WakeOverdue(now)
}

// AwaitLocks returns a signal to wait for if it is not yet the commit's turn. That is so if it shares its lock
// with commits that come before it, if it writes among keys that an older one has locked by a scan, or if it read
// nothing and writes a key that another has locked.
func (s *Scheduler) AwaitLocks(a *Party, p *Plan, now time.Duration) *Signal {
	if scan := s.Spans.Against(p.Writes, a.Owner, now); scan != nil || s.Locks.Empty() {
		return scan
	}
	if key := p.EarlyKey(); key != nil {
		return s.Locks.Earlier(key, a.Owner, now)
	}
	if a.queuedFor == nil && p.Txn.LockOwner == 0 {
		for _, w := range p.Writes {
			if _, locked := s.Locks.OwnerOf(w.Key, now); locked && !p.read(w.Key) {
				commitQueued.Hit()
				a.queuedFor = w.Key
				break
			}
		}
	}
	if a.queuedFor == nil {
		return nil
	}
	return s.Acquire(a.queuedFor, a, now)
}

// Contested returns a key that the plan should leave to others, or nil: one that it read and would write, but
// that a queued commit writes first, or one whose lock's owner outranks it.
func (s *Scheduler) Contested(a *Party, p *Plan, now time.Duration) []byte {
	if s.Locks.Empty() && s.Queue.Empty() {
		return nil
	}
	for _, w := range p.Writes {
		if s.Queue.Len(w.Key) > 0 && p.read(w.Key) && s.Queue.Newest(w.Key, now) != nil {
			return w.Key
		}
		rival, locked := s.Locks.OwnerOf(w.Key, now)
		if locked && rival.ID != a.ID && p.Txn.MayConflict() && rival.Outranks(a.ownerIn(p)) && (p.Txn.LockOwner != 0 || p.read(w.Key)) {
			commitOutranks.Hit()
			return w.Key
		}
	}
	return nil
}

// GivesWay reports whether an attempt that began at the given time should be made again later, rather than have
// its part spoil an older transaction: one that is queued, or that has a lock and has lost before.
func (s *Scheduler) GivesWay(p *Plan, began hlc.Timestamp, now time.Duration) bool {
	if len(s.Spans.locks) > 0 && s.Spans.Against(p.Writes, Owner{ID: p.Txn.LockOwner, Claim: cmp.Or(p.Txn.Claim, &wire.Claim{Since: began})}, now) != nil {
		return true
	}
	if s.Locks.Empty() && s.Queue.Empty() {
		return false
	}
	return slices.ContainsFunc(p.Writes, func(w *command.Version) bool {
		if line := s.Queue.byKey.findKey(w.Key); len(line) > 0 && line[0].Expires > now && line[0].ID.Born < began {
			return true
		}
		rival, _ := s.Locks.OwnerOf(w.Key, now)
		return p.Txn.LockOwner == 0 && rival.Claim.GetConflicts() > 0 && rival.Claim.Since < began
	})
}

// ownerIn leaves out the claim that was made up for a commit that came without one.
func (a *Party) ownerIn(p *Plan) Owner { return Owner{ID: a.ID, Claim: p.Txn.Claim} }

// Places returns the keys on which a commit would need a place in the queue, and whether others have one there.
func (s *Scheduler) Places(a *Party, p *Plan, now time.Duration) (keys [][]byte, behind bool) {
	add := func(key []byte, needed bool) {
		if taken := s.Queue.Len(key) > 0; taken || needed {
			keys, behind = append(keys, key), behind || taken
		}
	}
	for _, w := range p.Writes {
		_, locked := s.Locks.OwnerOf(w.Key, now)
		add(w.Key, locked || len(p.Writes) <= maxIndexedKeys)
	}
	for _, read := range p.Reads {
		if len(keys) >= 2*maxIndexedKeys || isSpan(read) || find(p.Writes, read.Start, nil) != nil || containsKey(keys, read.Start) {
			continue
		}
		if owner, locked := s.Locks.OwnerOf(read.Start, now); locked && owner.ID == a.ID || string(read.Start) == string(p.EarlyKey()) {
			add(read.Start, true)
		}
	}
	return keys, behind
}

// Release gives up the locks that a commit or prepare has on single keys.
func (s *Scheduler) Release(a *Party, p *Plan, now time.Duration) {
	a.holds = nil
	if a.queuedFor != nil {
		s.Locks.Release(a.queuedFor, a.Owner, now)
		a.queuedFor = nil
	}
	for i := 0; i < len(p.Reads) && p.Txn.LockOwner != 0 && !s.Locks.Empty(); i++ {
		s.Locks.Release(p.Reads[i].Start, a.Owner, now)
	}
}

// Expected returns, by key, the versions that a plan's lookups will find once the queue is through.
func (s *Scheduler) Expected(p *Plan, now time.Duration) (rows map[string]*wire.Row) {
	if s.Queue.Empty() {
		return nil
	}
	return lookUpAll(p, func(key []byte) *wire.Row { return s.Queue.Newest(key, now) })
}

// NoteAwaited remembers that a request had to wait for a part that writes key.
func (s *Scheduler) NoteAwaited(key []byte) {
	if hash := hashOf(key); key != nil && !slices.Contains(s.awaited[:], hash) {
		copy(s.awaited[1:], s.awaited[:])
		s.awaited[0] = hash
	}
}

// Awaited returns one of the keys written on which a request lately waited for a part, or nil.
func (s *Scheduler) Awaited(writes []*command.Version) []byte {
	for i := 0; s.awaited[0] != 0 && i < min(len(writes), maxIndexedKeys); i++ {
		if slices.Contains(s.awaited[:], hashOf(writes[i].Key)) {
			return writes[i].Key
		}
	}
	return nil
}

// Restart wakes all waiters, and forgets all but the intents.
func (s *Scheduler) Restart() {
	s.Locks.Clear()
	s.Queue.Clear()
	s.Spans.remove(func(*SpanLock) bool { return true })
	s.Room.WakeAll()
}

// Clear wakes all waiters and forgets everything.
func (s *Scheduler) Clear() {
	s.Restart()
	s.Intents.Remove(func(*Intent) bool { return true })
}
