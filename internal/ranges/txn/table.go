package txn

import (
	"bytes"
	"hash/maphash"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// Intent is a write that readers cannot find in the versioned data yet: a commit on its way through
// the log, or a prepared part.
type Intent struct {
	// Timestamp is the commit's or, for a part, the lowest at which it can commit.
	Timestamp hlc.Timestamp
	Writes    []*command.Version
	// Decides names the transaction whose outcome, or one of whose bars, comes with the commit.
	Decides *wire.TxnID

	Part *command.Part
	// Durable says that the part's record has applied, and Resolving that its removal is proposed.
	Durable, Resolving bool
	// Due is the monotonic time at which the part counts as abandoned.
	Due time.Duration

	gone chan struct{}
}

// Gone returns a channel that is closed when the intent leaves its table.
func (in *Intent) Gone() <-chan struct{} {
	if in.gone == nil {
		in.gone = make(chan struct{})
	}
	return in.gone
}

// Within reports whether all keys of a part lie in bounds.
func (in *Intent) Within(bounds span.Span) bool {
	return bounds.Contains(in.Part.Key) && within(bounds, in.Part.Reads, in.Writes)
}

// Holds reports whether a part locks the very keys that p reads and writes.
func (in *Intent) Holds(p *Plan) bool {
	return slices.EqualFunc(in.Writes, p.Writes, func(a, b *command.Version) bool { return bytes.Equal(a.Key, b.Key) }) &&
		slices.EqualFunc(in.Part.Reads, p.Reads, func(a, b *wire.Span) bool { return a.Span().Equal(b.Span()) })
}

// Table holds a range's intents. Those that write the same key are in timestamp order.
type Table struct{ slots []slot }

// slot has enough of an intent for most searches to pass it by without a look at its keys.
type slot struct {
	*Intent
	writes sieve
	// locks has the keys of a part's reads too. It is zero until Blocker has needed it.
	locks sieve
	// decides is the nonce of the transaction that it decides.
	decides uint64
}

// sieve has one bit for each of some keys. Keys that share no bit are different.
type sieve uint64

const anyKey = ^sieve(0)

var sieveSeed = maphash.MakeSeed()

func sieveOf(start, end []byte) sieve {
	if len(end) > 0 {
		return anyKey
	}
	return 1 << (maphash.Bytes(sieveSeed, start) % 64)
}

func sieveOfAll(reads []*wire.Span, writes []*command.Version) (s sieve) {
	for _, r := range reads {
		s |= sieveOf(r.Start, r.End)
	}
	for _, w := range writes {
		s |= sieveOf(w.Key, nil)
	}
	return s
}

// Add puts in a new intent, whose written keys and Decides must not change afterwards.
func (t *Table) Add(in *Intent) {
	t.slots = append(t.slots, slot{Intent: in, writes: sieveOfAll(nil, in.Writes), decides: in.Decides.GetNonce()})
}

// Empty reports whether the table has no intent.
func (t *Table) Empty() bool { return len(t.slots) == 0 }

// Remove takes out the intents for which leave is true, and wakes whoever waits for them.
func (t *Table) Remove(leave func(*Intent) bool) {
	t.slots = slices.DeleteFunc(t.slots, func(s slot) bool {
		if !leave(s.Intent) {
			return false
		}
		if s.gone != nil {
			close(s.gone)
		}
		return true
	})
}

// Find returns the first intent that matches, or nil.
func (t *Table) Find(match func(*Intent) bool) *Intent {
	for _, s := range t.slots {
		if match(s.Intent) {
			return s.Intent
		}
	}
	return nil
}

// writing is Find among the intents that write in [start, end).
func (t *Table) writing(start, end []byte, match func(*Intent) bool) *Intent {
	if t.Empty() {
		return nil
	}
	keys := sieveOf(start, end)
	for _, s := range t.slots {
		if s.writes&keys != 0 && match(s.Intent) && find(s.Writes, start, end) != nil {
			return s.Intent
		}
	}
	return nil
}

// Writer returns the first intent that may write in [start, end) at or below ts, or nil (X3).
func (t *Table) Writer(start, end []byte, ts hlc.Timestamp) *Intent {
	return t.writing(start, end, func(in *Intent) bool { return in.Timestamp <= ts })
}

// PreparedWriter is Writer for parts alone. Unlike a commit in flight, a part may belong to a
// transaction that was already acknowledged.
func (t *Table) PreparedWriter(start, end []byte, ts hlc.Timestamp) *Intent {
	return t.writing(start, end, func(in *Intent) bool { return in.Part != nil && in.Timestamp <= ts })
}

// Part returns the part that an attempt prepared under key, or nil.
func (t *Table) Part(key []byte, attempt uint64) *Intent {
	return t.Find(func(in *Intent) bool {
		return in.Part != nil && in.Part.Attempt.Nonce == attempt && bytes.Equal(in.Part.Key, key)
	})
}

// Deciding returns the intent that is about to decide or bar a transaction, or nil (X4).
func (t *Table) Deciding(id *wire.TxnID) *Intent {
	for _, s := range t.slots {
		if s.decides != id.Nonce {
			continue
		}
		if d := s.Decides; d != nil && d.Born == id.Born && bytes.Equal(d.Anchor, id.Anchor) {
			return s.Intent
		}
	}
	return nil
}

// Blocker returns an intent that must be gone before p can be evaluated, or nil. A part locks all
// that it read and wrote (X1). A commit in flight only holds up the validation of reads: writes and
// lookups may follow it through the log (X5).
func (t *Table) Blocker(p *Plan) *Intent {
	if t.Empty() {
		return nil
	}
	keys := sieveOfAll(p.Reads, p.Writes)
	for i := range t.slots {
		s := &t.slots[i]
		if s.locks == 0 && s.decides == 0 && s.Part != nil {
			s.locks = s.writes | sieveOfAll(s.Part.Reads, nil)
		}
		if (s.writes|s.locks)&keys != 0 && s.blocks(p) {
			return s.Intent
		}
	}
	return nil
}

func (in *Intent) blocks(p *Plan) bool {
	if in.Part == nil {
		return readsAny(p.Txn.Reads, in.Writes)
	}
	return readsAny(p.Reads, in.Writes) || readsAny(in.Part.Reads, p.Writes) ||
		slices.ContainsFunc(p.Writes, func(w *command.Version) bool { return find(in.Writes, w.Key, nil) != nil })
}

// Unapplied returns, by key, the newest versions in flight among those that p looks up.
func (t *Table) Unapplied(p *Plan) map[string]*wire.Row {
	var newest map[string]*wire.Row
	for _, lookup := range p.Lookups() {
		for _, in := range slices.Backward(t.slots) {
			if w := find(in.Writes, lookup.Start, nil); w != nil {
				if newest == nil {
					newest = map[string]*wire.Row{}
				}
				newest[string(w.Key)] = &wire.Row{Key: w.Key, Value: w.Value, Deleted: w.Deleted, Timestamp: in.Timestamp}
				break
			}
		}
	}
	return newest
}

// Yields reports whether an attempt must give up rather than wait for a part. Since only the older
// of two waits, attempts never wait for each other in a circle. A transaction in one range has no
// attempt and holds nothing, so it always waits.
func Yields(a *wire.Attempt, to *Intent) bool {
	if a == nil || to.Part == nil || to.Resolving {
		return false
	}
	other := to.Part.Attempt
	return a.Priority > other.Priority || a.Priority == other.Priority && a.Nonce > other.Nonce
}
