package txn

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// This file says when an early read agrees with a run's other reads (X8).
//
// The commits of a key that are not yet durable are its chain. Suppose that there is one timestamp at which all their other
// reads and the run's hold, and that none of them writes what a later one reads. Then the run sees just what it would if
// the chain were run, one by one, on the state at that timestamp. That is so even if some of the chain are doomed.

var chainDisagreed = probe.New("early_read_disagreed_with_others")

// Origin says how a queued commit came by its writes.
type Origin struct {
	// Everywhere has its writes in all ranges.
	Everywhere []*command.Version
	// unconditional says that it depends on nothing. Otherwise it has built on the chain of key, if that is not nil,
	// and its other reads hold at readAt.
	unconditional bool
	key           []byte
	readAt        hlc.Timestamp
	// roomAt is the time of the proof that it has inherited, or zero.
	roomAt hlc.Timestamp
}

// Chain returns a number that stays the same only while every queued commit does as expected.
func (q *Queue) Chain() uint64 {
	if q.chain == 0 {
		q.chain = rand.Uint64() | 1
	}
	return q.chain
}

// agreed reports whether an early read was found to agree with its run's other reads, and the chain is still as it was then.
func (q *Queue) agreed(early *wire.Condition) bool {
	return early.GetChain() != 0 && early.Chain == q.chain
}

// OriginOf returns that of a whole transaction which has passed its trial, and is about to be queued.
func (q *Queue) OriginOf(id *wire.TxnID, p *Plan) Origin {
	t, early := p.Txn, p.Txn.Early()
	o := Origin{Everywhere: p.Writes, readAt: t.ReadTimestamp}
	switch i, writesAnchor := position(p.Writes, id.Anchor); {
	case len(t.Conditions) > 1 || len(t.Conditions) == 1 && early == nil: // Nobody has seen those to hold.
	case len(t.Reads) == 0:
		o.unconditional, o.key, o.readAt = early == nil, early.GetKey(), hlc.Max
	case q.agreed(early):
		o.key = early.Key
	case early == nil && id.Born != 0 && writesAnchor && p.read(i):
		o.key = id.Anchor
	}
	return o
}

// Proves reports whether a transaction can commit if the trial of its plan here passes. That takes all its conditions, gets and
// counters, but for those that it assumes. A queued write that one of them meets must be proven too, and ahead of the transaction
// in one of its places, since only there would that write's failure make it doubtful.
func (q *Queue) Proves(c *Queued, whole, tried *Plan, now time.Duration) bool {
	if !c.Assumes && len(tried.Lookups()) < len(whole.Lookups()) {
		return false
	}
	return q.Empty() || !slices.ContainsFunc(tried.Lookups(), func(lookup *wire.Span) bool {
		writer := q.expectedWriter(lookup.Start, now)
		return writer != nil && (writer.Unproven || !hasKey(c.Keys, lookup.Start))
	})
}

// Precedes reports whether a transaction commits if whatever is proposed now does. For a trial, it is enough that it is expected to.
func (s *Scheduler) Precedes(id *wire.TxnID, trial bool) bool {
	if in := s.Intents.Deciding(id); in != nil {
		return len(in.Writes) > 0 // A bar has none.
	}
	c := s.Queue.Find(id)
	return trial && c != nil && !c.Doubtful
}

// Agrees returns the latest time at which other keys may have been written, if the chain of key is to be seen beside them.
// If it may not be yet, it returns a signal to wait for.
func (s *Scheduler) Agrees(key []byte, beside *wire.Beside) (until hlc.Timestamp, wait *Signal) {
	until = hlc.Max
	for _, c := range slices.Backward(s.Queue.byKey.findKey(key)) {
		if c.Doubtful { // Nobody has built on it who is not doubtful too.
			continue
		}
		o := c.Origin
		until = min(until, o.readAt, cmp.Or(o.roomAt, hlc.Max))
		if c.Assumes && o.roomAt == 0 || !o.unconditional && !bytes.Equal(o.key, key) || beside.Newest > until || mayWrite(o.Everywhere, beside) {
			chainDisagreed.Hit()
			return 0, c.Gone()
		}
	}
	// Commits in the log have been validated. They may have built on earlier ones of any key.
	last := s.Intents.Newest(key).GetTimestamp()
	if in := s.Intents.Find(func(in *Intent) bool {
		return in.Part == nil && in.Timestamp <= last && len(in.Writes) > 0 && mayWrite(in.Everywhere, beside)
	}); in != nil {
		chainDisagreed.Hit()
		return 0, in.Gone()
	}
	if k := s.Locks.find(key); k != nil {
		k.agreesUntil = until
	}
	return until, nil
}

func mayWrite(writes []*command.Version, beside *wire.Beside) bool {
	return writes == nil || len(writes) > maxIndexedKeys || slices.ContainsFunc(writes, func(w *command.Version) bool {
		_, found := slices.BinarySearch(beside.Keys, wire.KeyHash(w.Key))
		return found
	})
}
