package member

import (
	"cmp"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/run"
)

// runState is what a node knows of the cluster's run (M2). Only withRun puts it in a message, and nothing saves those.
type runState struct {
	known   atomic.Pointer[wire.Run]
	drawing atomic.Bool
	fences  atomic.Pointer[wire.FenceNews]
	// These are readings of Table.mono. At usableFrom the node's clock has passed the run's beginning, so that the run gives
	// no time before that. awakeUntil passes only if the process stands still.
	usableFrom, awakeUntil atomic.Int64
}

// Standing reports whether the node has the members' lease, and returns the run if the node may use it. One that lacks the
// lease, or has just stood still, may have missed a later run. It still tells others of its own, so that a run outlasts a partition.
func (t *Table) Standing() (leased bool, _ run.Run) {
	now, known := t.mono(), t.run.known.Load()
	if leased = now < t.lease.until.Load(); !leased || now < t.run.usableFrom.Load() || now >= t.run.awakeUntil.Load() {
		return leased, run.Run{}
	}
	return true, run.Run{ID: run.ID(known.GetId()), Began: known.GetBegan()}
}

// Run returns the cluster's run, or none while this node cannot be sure of it. It is cheap enough for every request.
func (t *Table) Run() run.Run {
	_, r := t.Standing()
	return r
}

// BeginFirstRun is for the node that has just founded the cluster, which has no earlier times.
func (t *Table) BeginFirstRun() { t.beginRun(&wire.Run{Id: newRunID()}) }

func newRunID() uint64 { return rand.Uint64() | 1 }

// SetRun replaces the node's run, for tests.
func (t *Table) SetRun(r run.Run) {
	t.run.known.Store(&wire.Run{Id: uint64(r.ID), Began: r.Began, Drawn: r.Began})
}

// HearRun takes the run from a peer's news, unless this node knows a later one.
func (t *Table) HearRun(news *wire.Gossip) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.disowns(news) {
		t.hearAges(news)               // The stop before a run comes with it.
		t.hearFences(news.GetFences()) // first, since a node goes by them once it has a run
		t.adoptRun(news.GetRun())
	}
}

func (t *Table) adoptRun(r *wire.Run) {
	known := t.run.known.Load()
	if cmp.Or(cmp.Compare(r.GetDrawn(), known.GetDrawn()), cmp.Compare(r.GetId(), known.GetId())) > 0 {
		behind := time.Duration(r.Began - min(r.Began, t.Now()))
		t.run.usableFrom.Store(t.mono() + int64(min(behind, hlc.MaxOffset)))
		t.run.known.Store(r)
		t.Jumps.Run()
		t.announce()
	}
}

// withRun adds what only memory may hold to news for a peer.
func (t *Table) withRun(news *wire.Gossip) *wire.Gossip {
	news.Drawing = t.run.drawing.Load() // first, since a draw stores its run before it clears this
	news.Run, news.RunningMs = t.run.known.Load(), uint64(t.RunningFor().Milliseconds())
	if t.Has(protocol.Attempts) {
		news.Fences = t.Fences()
	}
	return t.tellAges(news) // last, since a draw notes its stop before it stores its run
}
