package restore

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/archive"
	"github.com/tallowmere/waybill/internal/blob"
	"github.com/tallowmere/waybill/internal/chain"
	"github.com/tallowmere/waybill/internal/dispatch"
	"github.com/tallowmere/waybill/internal/span"
)

const (
	minUnitBytes = 8 << 20
	maxUnitBytes = 256 << 20
	// minBytesPerLink keeps the block of each link that straddles a unit's bound, and so is read twice,
	// a small part of the work.
	minBytesPerLink = 256 << 10
	// unitsPerMerge lets the nodes finish at about the same time.
	unitsPerMerge = 3
)

// cut divides a plan into units that keep all nodes busy.
func (r *run) cut(ctx context.Context, store blob.Store, plan *chainpb.Plan) ([]archive.Unit, error) {
	size := r.unitBytes(plan, archive.Weight(plan.Layers))
	units, err := archive.Units(ctx, store, plan, size)
	if err != nil {
		return nil, err
	}
	// Only now is it known how much of the links a narrow span takes.
	if smaller := r.unitBytes(plan, weigh(units)); smaller < size/2 {
		return archive.Units(ctx, store, plan, smaller)
	}
	return units, nil
}

func (r *run) unitBytes(plan *chainpb.Plan, total uint64) uint64 {
	if r.Limits.UnitBytes > 0 {
		return r.Limits.UnitBytes
	}
	wanted := uint64(max(len(r.DB.Router().Stores()), 1) * r.Limits.Merges * unitsPerMerge)
	return min(max(total/wanted, minUnitBytes, uint64(len(plan.Layers))*minBytesPerLink), maxUnitBytes)
}

func weigh(units []archive.Unit) (total uint64) {
	for _, unit := range units {
		total += unit.Weight
	}
	return total
}

// mergeAll has the nodes merge whatever is not done yet. Progress is kept as keys, so it holds however
// a later owner cuts its units.
func (r *run) mergeAll(ctx context.Context, plan *chainpb.Plan, units []archive.Unit) error {
	p := &progress{run: r, total: weigh(units), lastSave: time.Now()}
	p.left = p.total
	done := chainpb.Set(r.saved.Done)
	var tasks []dispatch.Task
	for _, unit := range units {
		gaps := done.Gaps(unit.Span)
		if len(gaps) == 0 {
			p.left -= unit.Weight
		}
		for _, gap := range gaps {
			part := archive.Unit{Span: gap, Weight: unit.Weight / uint64(len(gaps))}
			tasks = append(tasks, dispatch.Task{Do: func(ctx context.Context, conn grpc.ClientConnInterface) error {
				return p.merge(ctx, conn, plan, part)
			}})
		}
	}
	p.report()
	return dispatch.Run(ctx, r.DB.Router(), dispatch.Limits{PerNode: r.Limits.Merges, Patience: r.Limits.Patience}, tasks)
}

// progress adds finished units to a run's checkpoint.
type progress struct {
	*run
	mu          sync.Mutex
	total, left uint64
	lastSave    time.Time
	saving      bool
}

func (p *progress) report() { p.handle.Report("restoring", p.total-p.left, p.total, "bytes") }

func (p *progress) merge(ctx context.Context, conn grpc.ClientConnInterface, plan *chainpb.Plan, unit archive.Unit) error {
	req := &wire.RestoreUnitRequest{Url: p.req.Url, Plan: chain.Clip(plan, unit.Span), IntoPrefix: p.req.IntoPrefix}
	if !p.req.DryRun {
		req.Import = p.handle.ID()
	}
	sum, err := wire.NewRestoreWorkerClient(conn).RestoreUnit(ctx, req)
	if err != nil {
		return err
	}
	if checkpoint := p.finish(unit, sum); checkpoint != nil {
		// An error must not reach the dispatcher, which would merge, and count, the unit again. A lost
		// checkpoint only costs work, and an owner that was replaced fails at the last one.
		_ = p.save(ctx, checkpoint)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.saving, p.lastSave = false, time.Now()
	}
	return nil
}

// finish counts a unit, and returns a checkpoint if the caller should save it.
func (p *progress) finish(unit archive.Unit, unitSum *wire.RestoreSum) *wire.RestoreCheckpoint {
	p.mu.Lock()
	defer p.mu.Unlock()
	sum := decodeSum(p.saved.Sum)
	sum.Merge(decodeSum(unitSum))
	p.saved.Sum = encodeSum(sum)
	p.saved.Done = chainpb.Spans(chain.Union(chainpb.Set(p.saved.Done), span.Set{unit.Span}))
	p.left -= unit.Weight
	p.report()
	if p.saving || time.Since(p.lastSave) < p.Limits.SaveEvery {
		return nil
	}
	p.saving = true
	return p.saved.CloneVT()
}
