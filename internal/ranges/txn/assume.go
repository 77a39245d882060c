package txn

import (
	"bytes"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
)

// This file says when an early read may see a commit whose adds nobody has tried (X8).
//
// A commit that adds to a counter and leaves it room shows one state: its key has its value, and the counter takes any chain of
// shared adds. A transaction that has read only that value, and adds only to such counters, succeeds in that state and leaves
// another like it. A put of the counter may yet doom it, as one of a key that it had read would. It says nothing of the
// counter in a later state, so no run that reads other keys may see it.

// maxAssumed bounds the counters that an early read is told of.
const maxAssumed = 8

// basis is a commit that is not yet durable, or was not when it was read, and the counters that it leaves with room.
type basis struct {
	source   *wire.Source
	counters [][]byte
}

func (l *Locks) setBasis(key []byte, b basis) {
	if k := l.find(key); k != nil {
		k.basis = b
	}
}

func sameSource(a, b *wire.Source) bool {
	return a.GetTimestamp() == b.GetTimestamp() && a.GetBorn() == b.GetBorn() && a.GetNonce() == b.GetNonce()
}

func hasKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(key, other) })
}

// Shareable returns the first few counters that the plan may share.
func (p *Plan) Shareable() (counters [][]byte) {
	for _, w := range p.Txn.Writes {
		if w.MayShare() && len(counters) < maxAssumed {
			counters = append(counters, w.Key)
		}
	}
	return counters
}

// Roomy returns, after Run, those of [Plan.Shareable] that are far from overflow.
func (p *Plan) Roomy() [][]byte {
	return slices.DeleteFunc(p.Shareable(), p.nearOverflow)
}

// Assumes reports whether a whole transaction's shared adds are proven by the commit that it read early, and are all that needs proof.
func (s *Scheduler) Assumes(whole *Plan) bool {
	early := whole.Txn.Early()
	if early == nil || len(whole.Adds) == 0 || len(whole.Guarded()) > 1 {
		return false
	}
	k := s.Locks.find(early.Key)
	return k != nil && sameSource(k.basis.source, early.Source) && whole.Txn.AddsOnlyTo(k.basis.counters)
}

// PassOn notes the counters that a commit leaves with room, if its client has handed its lock and its write to the next.
func (s *Scheduler) PassOn(id *wire.TxnID, t *wire.Txn, counters [][]byte) {
	if t.Claim.GetKeep() {
		s.Locks.setBasis(id.Anchor, basis{id.Source(), counters})
	}
}

// Decided returns the counters that a commit across ranges leaves with room, given whether its parts all found some.
// If not, nothing more is assumed from those behind it. So a counter's last room need only hold one chain and one batch.
func (s *Scheduler) Decided(c *Queued, roomy bool) [][]byte {
	if roomy || len(c.Adds) == 0 {
		return c.Adds
	}
	for _, key := range c.Keys {
		s.Locks.setBasis(key, basis{})
		for _, behind := range s.Queue.byKey.findKey(key) {
			behind.Counters = nil
		}
	}
	return nil
}
