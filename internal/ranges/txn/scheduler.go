package txn

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// MaxChain bounds the commits on one key that are not yet durable when another is built on them.
const MaxChain = 256

var chainFull = probe.New("early_read_met_full_chain")

// Scheduler is all that a holder knows of the transactions under way in its range, and decides which of them
// goes next. Safety rests on Intents alone: the locks and the queue only save retries.
type Scheduler struct {
	Intents  Table
	Locks    Locks
	Queue    Queue
	Spans    SpanLocks
	Room     Room
	Departed Departed
	// wants and cuts have the transactions and splits that wait for parts. Each is Due when its call is sent back,
	// or its booking lapses.
	wants, cuts Table
	// turns are those of commits across ranges: from when one is prepared until it has left the range's keys.
	turns    admission.Turns
	lastTurn time.Duration
	// awaited has the hashes of the last few keys on which requests waited for a part.
	awaited [4]uint64
	closing closing
}

// LockingRead says how a locking read goes on once it has its lock: with a row that is not yet durable, after a
// wait or, if both are nil, as any other read.
func (s *Scheduler) LockingRead(key []byte, early bool, now time.Duration) (*wire.Row, *Signal) {
	row, wait := s.lockingRead(key, early, now)
	if !early {
		s.Locks.noteRead(key, wait == nil)
	}
	return row, wait
}

func (s *Scheduler) lockingRead(key []byte, early bool, now time.Duration) (*wire.Row, *Signal) {
	pending := s.Intents.Past(anyTime)
	if early && pending.PreparedWriter(key, nil, anyTime) == nil {
		if first := s.fullChain(key); first != nil {
			chainFull.Hit()
			return nil, first
		}
		var row *wire.Row
		switch c := s.Queue.expectedWriter(key, now); {
		case c == nil:
			row = s.Intents.Newest(key)
		case c.Unproven || !bytes.Equal(c.ID.Anchor, key): // Only its anchor's range is sure to know later whether it committed.
			return nil, c.Gone()
		default:
			row = rowOf(find(c.Writes, key, nil), 0)
		}
		if row == nil || len(row.Value) <= wire.MaxEarlyBytes {
			return row, nil
		}
	}
	if c := s.Queue.Writer(key, now); c != nil {
		return nil, c.Gone()
	}
	if in := pending.Writer(key, nil, anyTime); in != nil {
		return nil, in.Passable()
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
	if a.late != 0 {
		w.Until, a.late = min(w.Until, a.late), 0
	}
	s.Room.Park(w, on)
}

// Depart notes that an attempt or a caller has gone, and wakes its calls, so that they keep nothing from others.
func (s *Scheduler) Depart(name uint64, now time.Duration) {
	s.Departed.Add(name, now)
	s.Room.wakeIf(func(w *Waiter) bool { return w.Name == name })
}

// Expire wakes the calls that have waited too long, or for a lock or a queued commit whose time is up.
func (s *Scheduler) Expire(now time.Duration) {
	s.Locks.expire(now)
	s.closing.expire(now)
	s.Spans.Release(0, now)
	s.Queue.expire(now)
	s.dropWants(func(w *Intent) bool { return w.Due <= now })
	s.Room.WakeOverdue(now)
}

func (s *Scheduler) dropWants(leave func(*Intent) bool) {
	s.wants.Remove(leave)
	s.cuts.Remove(leave)
}

// Renew has an owner's locks on keys and on pages last anew, if it still has them. Its caller waits at least until
// the renewal's deadline, whatever that of the call which took them.
func (s *Scheduler) Renew(owner uint64, deadline, now time.Duration) {
	s.Locks.renew(owner, deadline, now)
	for _, k := range s.Spans.locks {
		if k.owner.ID == owner {
			k.owner.renew(deadline)
			k.expires = k.owner.Until(now, k.owner.lockTime())
		}
	}
}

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
	read := s.lockedReads(a, p)
	if early := p.EarlyKey(); early != nil {
		read = append(read, early)
	}
	slices.SortFunc(read, bytes.Compare)
	for _, key := range slices.CompactFunc(read, bytes.Equal) {
		if find(p.Writes, key, nil) == nil {
			add(key, true)
		}
	}
	return keys, behind
}

// lockedReads returns the keys that the call's transaction has locked to read them, some perhaps twice.
func (s *Scheduler) lockedReads(a *Party, p *Plan) (keys [][]byte) {
	if p.Txn.LockOwner == 0 || s.Locks.Empty() {
		return nil
	}
	// The client merges keys into the spans that it has scanned.
	if slices.ContainsFunc(p.Reads, isSpan) {
		return s.Locks.keysOf(a.ID)
	}
	for _, read := range p.Reads {
		if k := s.Locks.find(read.Start); k != nil && k.owner.ID == a.ID {
			keys = append(keys, read.Start)
		}
	}
	return keys
}

// Release gives up the locks that a commit or prepare has on single keys.
func (s *Scheduler) Release(a *Party, p *Plan, now time.Duration) {
	a.holds = nil
	for i := 0; i < len(p.Writes) && !s.Locks.Empty(); i++ {
		// Only the lock on what it read is kept for the next commit of a batch.
		if key := p.Writes[i].Key; !a.Claim.GetKeep() {
			s.Locks.Release(key, a.Owner, now)
		} else if !p.read(i) {
			s.Locks.Release(key, Owner{ID: a.ID, Claim: &wire.Claim{Since: a.Claim.Since}}, now)
		}
	}
	for _, key := range s.lockedReads(a, p) {
		s.Locks.Release(key, a.Owner, now)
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

func (s *Scheduler) restart() {
	s.Queue.Clear()
	s.dropWants(func(*Intent) bool { return true })
	s.Room.WakeAll()
}

// Clear wakes all waiters and forgets everything.
func (s *Scheduler) Clear() {
	s.Locks.Clear()
	s.Spans.remove(func(*SpanLock) bool { return true })
	s.restart()
	s.Intents.Remove(func(*Intent) bool { return true })
}
