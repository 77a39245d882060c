package replica

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

var awaitSpace = retry.Policy{First: 100 * time.Millisecond, Max: time.Second}

// startSlow applies the next entry off the loop, if it is a slow one. Later entries wait for it.
func (r *Replica) startSlow() {
	e := r.committed[0]
	c, err := consensus.Decode(e)
	if err != nil || !c.Slow() {
		return
	}
	staged := r.advance(e.GetIndex(), e.GetTerm(), c)
	m, locals := r.machine, Locals(r.machine)
	r.offload(func(ctx context.Context) error {
		if !staged.accepted {
			return CommitLocals(r.env.Engine, locals)
		}
		// Room was reserved, but another program may have taken it. Rows can be stored twice (R2).
		full := func(err error) bool { return c.Ingest != nil && api.HasCode(err, api.Code_DISK_FULL) }
		return awaitSpace.Do(ctx, full, func() error {
			if len(c.Table) > 0 {
				return r.env.Engine.IngestTable(c.Table, r.env.Log.Group(r.id).SideFile(e.GetIndex()), c.Ingest.Span.Span(), locals...)
			}
			return r.applySlow(ctx, c, m.State, locals)
		})
	}, func() {
		r.saved = m.Progress.Index
		r.Applied()
	})
}

func (r *Replica) applySlow(ctx context.Context, c *command.Command, state *command.State, locals []mvcc.Local) error {
	engine := r.env.Engine
	switch {
	case c.Ingest != nil:
		block, err := c.Ingest.Block()
		if err != nil {
			return err
		}
		defer rows.Recycle(block)
		return engine.Ingest(block, c.Timestamp, c.Ingest.Import, locals...)
	case c.Clear != nil && !c.Clear.Search:
		return engine.Erase(c.Clear.Keys, locals...)
	case c.Clear != nil:
		return engine.ClearImport(c.Clear.Span.Span(), c.Clear.Import, state.Committed, locals...)
	case c.Collect != nil:
		step := mvcc.Collection{Span: c.Collect.Span(), Below: c.CollectBelow, DownTo: c.CollectDownTo}
		return engine.CollectAndSettle(step, state.Oldest, state.Committed, state.Settled(step.Span), locals...)
	case c.Absorb != 0:
		absorbed, tombstones, err := r.retireWithin(ctx, state.Range.Span())
		if err != nil {
			return err
		}
		// Every replica of the right range had durably applied its freeze before this was proposed.
		if len(absorbed) != 1 || absorbed[0].id.Range != c.Absorb || absorbed[0].machine.State.FrozenFor == 0 {
			return fmt.Errorf("range %d, which it takes over, is not here and frozen", c.Absorb)
		}
		locals = append(locals, tombstones...)
	}
	if err := CommitLocals(engine, locals); err != nil {
		return err
	}
	return engine.Flush()
}

// retireWithin stops for good the other replicas that have keys in s, whose ranges have been merged away.
// It returns them, and the locals that are their tombstones. It runs off the loop.
func (r *Replica) retireWithin(ctx context.Context, s span.Span) (retired []*Replica, tombstones []mvcc.Local, err error) {
	// A replica may split, or absorb another, just before it stops, so look again after each.
	for stopped := map[*Replica]bool{r: true}; ; {
		var next *Replica
		retired, tombstones = nil, nil
		for _, other := range r.env.Host.Overlapping(s) {
			if !stopped[other] {
				next = other
				break
			} else if other != r {
				retired = append(retired, other)
				tombstones = append(tombstones, tombstoneLocals(raftlog.GroupID{Range: other.id.Range, Serial: math.MaxUint32})...)
			}
		}
		if next == nil {
			return retired, tombstones, nil
		}
		done := make(chan struct{})
		r.env.Host.Post(next, func() { next.retire(done) })
		select {
		case <-done:
			stopped[next] = true
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
	}
}

// retire leaves the replica's data to another replica, and closes done once it will not touch it again.
func (r *Replica) retire(done chan<- struct{}) {
	r.chores = append(r.chores, func() {
		r.removed, r.retired = true, true
		r.suspend()
		r.hint.Holder = 0
		r.publish()
		close(done)
	})
}

// offload runs work that writes the range's data off the loop, and then calls done on it.
func (r *Replica) offload(work func(context.Context) error, done func()) {
	r.busy = true
	r.env.Host.Go(func(ctx context.Context) {
		if err := work(ctx); err != nil {
			r.env.Host.Fatal(fmt.Errorf("writing range %d: %w", r.id.Range, err))
			return
		}
		r.env.Host.Post(r, func() {
			r.busy = false
			done()
		})
	})
}
