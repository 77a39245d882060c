package member

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

// Stores that are put back together find nothing wrong with each other. But any node that went on has their later records (F4).

// spreadTime lets a finding reach the holders before its time has passed, so that it also stops the feeds that had resumed by then.
const spreadTime = time.Second

func incarnation(m *wire.Member) uint64 {
	if len(m.GetRuns()) == 0 {
		return 0
	}
	return m.Runs[len(m.Runs)-1].Incarnation
}

// whole returns a copy of the record with all its runs.
func (e *entry) whole() *wire.Member {
	m := e.record.CloneVT()
	m.Runs = slices.Concat(e.lineage, m.Runs)
	return m
}

// keepRuns moves all but the last run out of a new entry's record. They do not change within an incarnation,
// so each peer is sent them once.
func (e *entry) keepRuns(old *entry) {
	if m := e.record; len(m.Runs) > 1 {
		e.record, e.lineage = m.CloneVT(), m.Runs[:len(m.Runs)-1]
		e.record.Runs = m.Runs[len(e.lineage):]
	}
	e.lineageSequence = e.sequence
	if old.record.GetStore() == e.record.Store && incarnation(old.record) == incarnation(e.record) && len(old.lineage) >= len(e.lineage) {
		e.lineage, e.lineageSequence = old.lineage, old.lineageSequence
	}
}

// SetRuns gives this node's record a result of liveness.Table.Runs, unless that is empty. A new incarnation spreads at once.
func (t *Table) SetRuns(runs []*wire.LogPosition) {
	if len(runs) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.nodes[wire.NodeOf(t.self)]
	next := own.record.CloneVT()
	next.Runs, next.RunsAt = runs, t.Now()
	next.WentBack, _ = t.judge(own.whole(), next)
	if differs(own.record, next) {
		next.Version++
		t.put(next, 0)
	} else {
		next.Runs = runs[len(runs)-1:]
		own.record = next
	}
}

// Runs returns all the runs in a store's record. It has none once its life has ended.
func (t *Table) Runs(store wire.StoreID) []*wire.LogPosition {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if e := t.nodes[wire.NodeOf(store)]; e != nil && e.record.Store == store {
		return e.whole().Runs
	}
	return nil
}

// Heard raises the position in a store's record to one that this node has had from the store itself. Otherwise the last
// moments of a store that falls silent would leave no sign. A run that has not shown itself stays unknown: no range may have admitted it.
func (t *Table) Heard(store wire.StoreID, at *wire.LogPosition) {
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.nodes[wire.NodeOf(store)]
	if e == nil || e.record.Store != store || incarnation(e.record) != at.Incarnation || !liveness.Further([]*wire.LogPosition{at}, e.record.Runs) {
		return
	}
	m := e.record.CloneVT()
	m.Runs = []*wire.LogPosition{at}
	t.put(m, time.Since(e.heard))
}

// judge returns the WentBack for two records of one store, which it raises if they are from different histories.
func (t *Table) judge(a, b *wire.Member) (wentBack hlc.Timestamp, forked bool) {
	wentBack, forked = max(a.WentBack, b.WentBack), liveness.Forked(a.Runs, b.Runs)
	// A record from before the last finding may be from the history that was lost then.
	if forked && min(a.RunsAt, b.RunsAt) > wentBack {
		wentBack = hlc.Add(t.Now(), spreadTime)
	}
	return wentBack, forked
}

// compareRuns gives two records of one store the same WentBack and the same terms of the last loss, and returns the second. If they are from one history, both
// get the runs that go further, whatever their versions: those are the evidence against a disk that may yet be put back.
func (t *Table) compareRuns(known *entry, m *wire.Member) *wire.Member {
	kept, m := known.whole(), m.CloneVT()
	wentBack, forked := t.judge(kept, m)
	m.WentBack, m.LostKnowing = wentBack, max(m.LostKnowing, kept.LostKnowing)
	m.Unheard = Union(m.Unheard, kept.Unheard)
	m.UnheardExcused = m.UnheardExcused || kept.UnheardExcused
	news := findingsDiffer(kept, m)
	kept.WentBack, kept.LostKnowing, kept.Unheard, kept.UnheardExcused = m.WentBack, m.LostKnowing, m.Unheard, m.UnheardExcused
	switch {
	case forked:
	case liveness.Further(kept.Runs, m.Runs):
		m.Runs, m.RunsAt = kept.Runs, kept.RunsAt
	case liveness.Further(m.Runs, kept.Runs) || len(m.Runs) > len(kept.Runs):
		kept.Runs, kept.RunsAt, news = m.Runs, m.RunsAt, true
	}
	if news {
		t.put(kept, time.Since(known.heard))
	}
	return m
}

// findingsDiffer compares what any node may add to a record.
func findingsDiffer(a, b *wire.Member) bool {
	return a.WentBack != b.WentBack || a.LostKnowing != b.LostKnowing || len(a.Unheard) != len(b.Unheard) || a.UnheardExcused != b.UnheardExcused
}

// Unexcused returns the stores whose disks the loss of a node's earlier lives does not excuse, since their past is not known (R6).
func Unexcused(m *wire.Member) []wire.StoreID {
	if m.GetUnheardExcused() {
		return nil
	}
	return m.GetUnheard()
}

// Past returns what the table knows of a store's history.
func (t *Table) Past(store wire.StoreID) (past liveness.Past) {
	m := t.Node(wire.NodeOf(store))
	if m.GetStore() != store {
		return liveness.Past{LostKnowing: m.GetLostKnowing(), Unheard: Unexcused(m)}
	}
	if past.WentBack = m.WentBack; len(m.Runs) > 0 {
		past.Reached = m.Runs[len(m.Runs)-1]
	}
	return past
}

// LastPutBack returns the latest WentBack of some records. The record that ends a life has that as its LostKnowing (R6).
func LastPutBack(members []*wire.Member) (last hlc.Timestamp) {
	for _, m := range members {
		last = max(last, m.WentBack)
	}
	return last
}

// GiveUpAgain lets the loss of a node's earlier lives excuse the disks that have since been found to be put back, or were
// silent then. It reports whether there were any.
func (t *Table) GiveUpAgain(node uint32) bool {
	last := LastPutBack(t.Everyone())
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.nodes[node]
	if e == nil || wire.LifeOf(e.record.Store) == 0 || e.record.LostKnowing >= last && len(Unexcused(e.record)) == 0 {
		return false
	}
	m := e.record.CloneVT()
	m.LostKnowing, m.UnheardExcused = max(m.LostKnowing, last), true
	t.put(m, time.Since(e.heard))
	return true
}

// PutBacks rises whenever the table learns that a disk was put back.
func (t *Table) PutBacks() uint64 { return t.putBacks.Load() }

// WentBack returns the nodes whose present stores are known to have been put back.
func (t *Table) WentBack() (nodes []uint32) {
	for _, m := range t.Members() {
		if m.WentBack != 0 {
			nodes = append(nodes, wire.NodeOf(m.Store))
		}
	}
	return nodes
}

// LostUntil returns the time before which a range may have lost history, or zero. That takes most of its voters to have been
// put back, and the others to be gone: one that went on either has the history, or refuses them (R4).
func (t *Table) LostUntil(d *wire.Descriptor) hlc.Timestamp {
	if t.PutBacks() == 0 {
		return 0
	}
	var times []hlc.Timestamp
	for _, r := range d.Replicas {
		switch m := t.Node(wire.NodeOf(r.Store)); {
		case r.Role == wire.Replica_LEARNER:
		case m.GetStore() == r.Store && m.WentBack != 0:
			times = append(times, m.WentBack)
		case t.Superseded(r.Store) || t.Removed(r.Store):
			times = append(times, 0)
		default:
			return 0
		}
	}
	slices.Sort(times)
	// The finder's clock may have been wrong, and the range would keep that time for good.
	if until := times[(len(times)-1)/2]; until <= hlc.Add(t.Now(), spreadTime+hlc.MaxOffset) {
		return until
	}
	return 0
}
