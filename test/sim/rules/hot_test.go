package rules

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// P2, P3, X8, X9: transactions append to one list after an early read, and some put a copy of it under a
// key of another range. Prepares fail, clients and coordinators die, and the holder forgets its locks and its
// queue. Still every transaction that lives finishes, nothing is built on a failed one, and both keys agree.
func TestHotKey(t *testing.T) {
	simulate(t, hotKey, "read early", "refuted", "shared a key", "waited for an earlier part", "forgot", "coordinator died")
}

type hotRun struct {
	*run
	// The list is in the anchor's range, whose scheduler is txns, and the index in the other.
	anchor, other *shard
	txns          txn.Scheduler
	list, index   []byte
	finished      []*update
	// seen is what reads of the index gave, and at which timestamps.
	seen []*wire.Row
}

type update struct {
	name     string
	crosses  bool
	since    hlc.Timestamp
	value    []byte
	at       hlc.Timestamp
	owner    txn.Owner
	plan     *txn.Plan
	queued   *txn.Queued
	prepared *txn.Intent
}

func hotKey(r *run) {
	const count = 40
	h := &hotRun{run: r}
	for i, s := range []**shard{&h.anchor, &h.other} {
		*s = &shard{run: r, number: i, skew: r.upTo(time.Second >> r.IntN(12)), versions: map[string][]*wire.Row{}, intents: new(txn.Table)}
	}
	h.anchor.intents, h.list, h.index = &h.txns.Intents, h.anchor.key(0), h.other.key(0)
	for i := range count {
		u := &update{name: strconv.Itoa(i) + ",", crosses: r.oneIn(2), since: hlc.Timestamp(i + 1)}
		r.after(r.upTo(200*time.Millisecond), func() { h.begin(u) })
		r.after(r.upTo(time.Second), h.readIndex)
	}
	r.after(r.upTo(time.Second), func() {
		r.note("forgot")
		h.txns.Locks.Clear()
		h.txns.Queue.Clear()
	})
	r.until(time.Hour)
	r.check(len(h.finished) == count, "only %d transactions finished", len(h.finished))
	slices.SortFunc(h.finished, func(a, b *update) int { return cmp.Compare(a.at, b.at) })
	var list []byte
	for _, u := range h.finished {
		list = append(list, u.name...)
		r.check(bytes.Equal(list, u.value), "%q committed at %d, where %q was due", u.value, u.at, list)
	}
	r.check(slices.IsSortedFunc(h.other.versions[string(h.index)], func(a, b *wire.Row) int { return cmp.Compare(a.Timestamp, b.Timestamp) }),
		"the index's versions were stored out of order")
	for _, read := range append(h.seen, &wire.Row{Value: h.other.row(h.index, hlc.Max).Value, Timestamp: hlc.Max}) {
		var want []byte
		for _, u := range h.finished {
			if u.crosses && u.at <= read.Timestamp {
				want = u.value
			}
		}
		r.check(bytes.Equal(want, read.Value), "the index was %q at %d, and should be %q", read.Value, read.Timestamp, want)
	}
}

// poll repeats a step until it no longer has to wait.
func (r *run) poll(step func() (waits bool)) {
	r.hop(func() {
		if step() {
			r.poll(step)
		}
	})
}

func (h *hotRun) readIndex() {
	at := h.other.highWater.Present(h.other.clock())
	h.other.highWater.Record(at)
	h.poll(func() bool {
		if h.other.intents.Writer(h.index, nil, at) != nil {
			return true
		}
		h.seen = append(h.seen, &wire.Row{Value: h.other.row(h.index, at).Value, Timestamp: at})
		return false
	})
}

func (h *hotRun) begin(u *update) {
	u.owner, u.prepared = txn.Owner{ID: h.Uint64(), Claim: &wire.Claim{Since: u.since}}, nil
	h.poll(func() bool {
		if h.txns.Locks.Acquire(h.list, u.owner, h.now) != nil {
			return true
		}
		row, wait := h.txns.LockingRead(h.list, true, h.now)
		if wait != nil {
			return true
		}
		if row != nil {
			h.note("read early", u.name)
		}
		row = cmp.Or(row, h.anchor.row(h.list, hlc.Max))
		u.value = append(slices.Clone(row.Value), u.name...)
		u.plan, _ = txn.NewPlan(&wire.Txn{
			LockOwner: u.owner.ID, Claim: u.owner.Claim, Writes: []*wire.Write{{Key: h.list, Value: u.value}},
			Conditions: []*wire.Condition{{Key: h.list, Value: row.Value, Absent: row.Deleted, Early: true}},
		})
		if h.oneIn(30) {
			h.after(h.upTo(time.Second), func() { h.begin(u) }) // Its client dies with the lock, and starts anew.
		} else {
			h.hop(func() { h.arrive(u) })
		}
		return false
	})
}

// holds reports whether the early read stands, given the writes that are in the log and perhaps more.
func (h *hotRun) holds(u *update, expected map[string]*wire.Row) bool {
	_, err := u.plan.Run(func(key []byte) (*wire.Row, error) {
		return cmp.Or(expected[string(key)], h.txns.Intents.Newest(key), h.anchor.row(key, hlc.Max)), nil
	})
	return err == nil
}

func (h *hotRun) arrive(u *update) {
	party := &txn.Party{Owner: u.owner}
	doomed := h.txns.Contested(party, u.plan, h.now) != nil || !h.holds(u, h.txns.Expected(u.plan, h.now))
	places, _ := h.txns.Places(party, u.plan, h.now)
	h.txns.Release(party, u.plan, h.now)
	if doomed {
		h.begin(u)
		return
	}
	u.queued = &txn.Queued{ID: &wire.TxnID{Anchor: h.list, Nonce: u.owner.ID}, Keys: places, Writes: u.plan.Writes, Expires: h.now + txn.PrepareTime}
	h.txns.Queue.Add(u.queued)
	switch {
	case !u.crosses:
		h.decide(u)
	case h.oneIn(30):
		h.note("coordinator died", u.name)
		h.after(h.upTo(time.Second), func() { h.begin(u) })
	case h.oneIn(10):
		h.hop(func() { h.fail(u) })
	default:
		h.prepare(u)
	}
}

func (h *hotRun) prepare(u *update) {
	s := h.other
	plan, _ := txn.NewPlan(&wire.Txn{Writes: []*wire.Write{{Key: h.index, Value: u.value}}})
	plan.Anchor = h.list
	h.poll(func() bool {
		if s.intents.Blocker(plan) != nil {
			return true
		}
		if !s.intents.Empty() {
			h.note("shared a key", u.name)
		}
		part := &command.Part{Id: u.queued.ID, Attempt: &wire.Attempt{Nonce: u.owner.ID}}
		u.prepared = &txn.Intent{Timestamp: s.highWater.Next(s.clock()), Writes: plan.Writes, Part: part}
		s.highWater.Record(u.prepared.Timestamp)
		s.intents.Add(u.prepared)
		s.replicate(func() { h.decide(u) })
		return false
	})
}

func (h *hotRun) decide(u *update) {
	h.poll(func() bool {
		queued := h.txns.Queue.Find(u.queued.ID)
		if queued != nil && h.txns.Queue.Ahead(queued, h.now) != nil {
			return true
		}
		if !h.holds(u, nil) {
			h.note("refuted", u.name)
			h.fail(u)
			return false
		}
		if queued != nil {
			h.txns.Queue.Remove(queued, true)
		} else {
			h.txns.Queue.Overtake(u.plan.Writes)
		}
		if u.at = h.anchor.highWater.Next(h.anchor.clock()); u.prepared != nil {
			u.at = max(u.at, u.prepared.Timestamp)
		}
		in := &txn.Intent{Timestamp: u.at, Writes: u.plan.Writes}
		h.txns.Intents.Add(in)
		h.anchor.end(in, u.at, func() {
			h.finished = append(h.finished, u)
			h.resolve(u.prepared, u.at)
		})
		return false
	})
}

func (h *hotRun) fail(u *update) {
	if queued := h.txns.Queue.Find(u.queued.ID); queued != nil {
		h.txns.Queue.Remove(queued, false)
	}
	h.resolve(u.prepared, 0)
	h.begin(u)
}

func (h *hotRun) resolve(part *txn.Intent, at hlc.Timestamp) {
	if part == nil {
		return
	}
	h.poll(func() bool {
		h.other.intents.Decide(part, at)
		if at != 0 && h.other.intents.Before(part) != nil {
			h.note("waited for an earlier part")
			return true
		}
		h.other.end(part, at, func() {})
		return false
	})
}
