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
	if len(m.Runs) == 0 {
		return 0
	}
	return m.Runs[len(m.Runs)-1].Incarnation
}

// compareRuns gives two records of one store the same WentBack, which it raises if they are from different histories.
// It returns the second.
func (t *Table) compareRuns(known *entry, m *wire.Member) *wire.Member {
	wentBack := max(known.record.WentBack, m.WentBack)
	// A record from before the last finding may be from the history that was lost then.
	if min(known.record.RunsAt, m.RunsAt) > wentBack && liveness.Forked(known.record.Runs, m.Runs) {
		wentBack = hlc.Add(t.Now(), spreadTime)
	}
	with := func(m *wire.Member) *wire.Member {
		m = m.CloneVT()
		m.WentBack = wentBack
		return m
	}
	if known.record.WentBack < wentBack {
		t.put(with(known.record), time.Since(known.heard))
	}
	if m.WentBack < wentBack {
		return with(m)
	}
	return m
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
