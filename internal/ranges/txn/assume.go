package txn

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// This file says when an early read may see a commit whose adds nobody has tried (X8).
//
// A commit that adds to a counter and leaves it room shows one state: its key has its value, and the counter takes any chain of
// shared adds. A transaction that builds on that value, and adds to no other counter, succeeds in that state and leaves
// another like it. A put of the counter may yet doom it, as one of a key that it had read would.
//
// That says nothing of the counter in a later state. So whatever else the chain reads must hold at the time of that commit, and
// no run that reads other keys may see the chain until that time is known.

const (
	// maxAssumed bounds the counters that an early read is told of.
	maxAssumed = 8
	// maxUntried is how many commits in a row may pass on a counter that they do not add to. None of them would notice a put of it.
	maxUntried = 64
)

// Proof names counters that the next commit of a key may assume to have room.
type Proof struct {
	Counters [][]byte
	// At is the time of a commit of the key that left them room, or zero while that is not decided. All of the key's later
	// commits succeed, in turn, in its state.
	At hlc.Timestamp
	// untried counts the last commits that have not added to them all.
	untried int
}

// basis is a commit that is not yet durable, or was not when it was read, and what the owner that read it may assume.
type basis struct {
	source *wire.Source
	owner  uint64
	Proof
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

func hasAll(keys, wanted [][]byte) bool {
	return !slices.ContainsFunc(wanted, func(key []byte) bool { return !hasKey(keys, key) })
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

// Show names the commit whose row [Scheduler.LockingRead] has just returned, and what its reader may assume. One that reads
// other keys too must then find them unchanged since the proof's time, if that has one.
func (s *Scheduler) Show(row *wire.Row, owner uint64, beside *wire.Beside, now time.Duration) (*wire.Source, Proof) {
	b := basis{owner: owner}
	if c := s.Queue.expectedWriter(row.Key, now); c != nil {
		b.source, b.Proof = c.ID.Source(), c.Proof
	} else {
		b.source, b.Proof = &wire.Source{Timestamp: row.Timestamp}, s.Intents.lastCommit(row.Key).Counters
	}
	if beside.GetNewest() > b.At {
		b.At = 0
	}
	s.Locks.setBasis(row.Key, b)
	return b.source, b.Proof
}

// Inherited returns the proof of the commit that a whole transaction read early, if the transaction succeeds in that state too.
// Otherwise the result has no counters.
func (s *Scheduler) Inherited(whole *Plan) Proof {
	t, early := whole.Txn, whole.Txn.Early()
	if early == nil {
		return Proof{}
	}
	k := s.Locks.find(early.Key)
	if k == nil || !sameSource(k.basis.source, early.Source) || len(t.Conditions)+len(t.Gets) > 1 || !t.KeepsRoomIn(k.basis.Counters) {
		return Proof{}
	}
	p := k.basis.Proof
	agreed := p.At != 0 && p.At <= t.ReadTimestamp && k.basis.owner == t.LockOwner && s.Queue.agreed(early)
	p.untried++
	if hasAll(whole.Shareable(), p.Counters) {
		p.untried = 0
	}
	if len(t.Reads) > 0 && !agreed || p.untried > maxUntried {
		return Proof{}
	}
	return p
}

// Inherit gives a commit, before its trial, the result of [Scheduler.Inherited].
func (c *Queued) Inherit(p Proof) {
	if c.Inherits = len(p.Counters) > 0; c.Inherits {
		c.Proof, c.Assumes, c.Origin.roomAt = p, len(c.Adds) > 0, p.At
	}
}

// Left returns the proof that a commit leaves, given what it has inherited and the part of it that has run here.
func Left(inherited Proof, tried *Plan) Proof {
	roomy := tried.Roomy()
	if len(inherited.Counters) == 0 || len(roomy) < len(tried.Shareable()) {
		return Proof{Counters: roomy}
	}
	return inherited
}

// PassOn notes the proof that a commit leaves, if its client has handed its lock and its write to the next.
func (s *Scheduler) PassOn(id *wire.TxnID, t *wire.Txn, p Proof) {
	if t.Claim.GetKeep() {
		s.Locks.setBasis(id.Anchor, basis{id.Source(), t.LockOwner, p})
	}
}

// Decided returns the proof of a commit that has been given its timestamp. It had left p, and its adds have found room in the
// counters that are roomy. Its place in the queue may be nil.
//
// If any has found none, nothing more is assumed from those behind it. So a counter's last room need only hold one chain and one batch.
func (s *Scheduler) Decided(c *Queued, p Proof, adds, roomy [][]byte, at hlc.Timestamp) Proof {
	short := len(roomy) < len(adds)
	if c != nil && short {
		s.doubtRoom(c)
	} else if c != nil && len(roomy) > 0 {
		s.Queue.advance(c, roomy, at)
	}
	switch {
	case !short && !hasAll(roomy, p.Counters):
		return p
	case len(roomy) == 0:
		return Proof{}
	}
	return Proof{Counters: roomy, At: at}
}

func (s *Scheduler) doubtRoom(c *Queued) {
	for _, key := range c.Keys {
		s.Locks.setBasis(key, basis{})
		for _, behind := range s.Queue.byKey.findKey(key) {
			behind.Proof = Proof{}
		}
	}
}

// advance moves the proofs of those that have built on c up to its time, so that later runs may read newer rows.
func (q *Queue) advance(c *Queued, roomy [][]byte, at hlc.Timestamp) {
	line := q.byKey.findKey(c.ID.Anchor)
	i := slices.Index(line, c)
	if i < 0 {
		return
	}
	for _, behind := range line[i+1:] {
		if !behind.Inherits || behind.Doubtful || len(behind.Proof.Counters) == 0 || !hasAll(roomy, behind.Proof.Counters) {
			return
		}
		behind.Proof.At = at
	}
}
