package restore

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/jobs/dispatch"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const (
	// sectionsAtOnce lets one section begin, and another end, while a third keeps the nodes busy.
	sectionsAtOnce = 3
	// sectionsAhead get their ranges meanwhile. A section's all leave the same three stores, which is slow once those are busy.
	sectionsAhead = 9
)

// unitBytes returns the size of unit that keeps all nodes busy with total bytes of a plan.
func (r *run) unitBytes(plan *chainpb.Plan, total uint64) uint64 {
	return cmp.Or(r.Limits.UnitBytes, archive.UnitBytes(plan, total, len(r.DB.Router().Stores())*r.Limits.Merges))
}

// sheetScale returns that of wire.RestoreUnitRequest, for total bytes of a plan. Each block becomes a table, and a store
// that gets too many writes them again to join them. Small blocks take less memory, and are sooner on their way.
func (r *run) sheetScale(ctx context.Context, total uint64) (uint32, error) {
	if has, err := r.Has(ctx, protocol.Sheets); !has || r.req.ReplaceSpan {
		return 0, err
	}
	return scaleFor(total / uint64(max(len(r.DB.Router().Stores()), 1))), nil
}

// scaleFor is sheetScale by each store's share of the plan. With three replicas, a store gets up to three times that share.
func scaleFor(share uint64) uint32 {
	const bytesPerStep = 256 << 20
	// A store of over 128 GiB joins tables of 16 MiB. None joins those of 64.
	const hugeShare, hugeScale = 32 << 30, 16
	if share >= hugeShare {
		return hugeScale
	}
	return uint32(min(1+share/bytesPerStep, ingest.LargeScale))
}

// mergeAll has the nodes merge whatever is not done yet. Progress is kept as keys, so it holds however
// a later owner cuts its units.
func (r *run) mergeAll(ctx context.Context, store blob.Store, plan *chainpb.Plan, sections []archive.Unit) error {
	p := &progress{run: r, total: archive.Total(sections), narrower: archive.NewNarrower(store), saver: job.NewSaver(r.Limits.SaveEvery)}
	done, unitBytes := chainpb.Set(r.saved.Done), r.unitBytes(plan, p.total)
	scale, err := r.sheetScale(ctx, p.total)
	if err != nil {
		return err
	}
	p.scale = scale
	p.report(0)
	limits := dispatch.Limits{PerNode: r.Limits.Merges, Share: true, Patience: r.Limits.Patience}
	if r.stretch != nil {
		limits.Attempts = 2 // A standby tries again by itself, and a promotion may be waiting for the answer.
	}
	group, ctx := panics.WithContext(ctx)
	group.SetLimit(sectionsAtOnce + sectionsAhead)
	cutting, merging := semaphore.NewWeighted(sectionsAtOnce), semaphore.NewWeighted(sectionsAtOnce)
	for _, section := range sections {
		group.Go(func() error {
			part := chain.Clip(plan, section.Span)
			if len(chain.Minus(chainpb.Set(part.Spans), done)) == 0 {
				p.report(section.Weight)
				return nil
			}
			if err := cutting.Acquire(ctx, 1); err != nil {
				return err
			}
			units, err := archive.Units(ctx, store, part, unitBytes)
			cutting.Release(1)
			if err != nil {
				return err
			}
			if err := r.presplit(ctx, units, p.total-min(p.merged.Load(), p.total)); err != nil {
				return err
			}
			if err := merging.Acquire(ctx, 1); err != nil {
				return err
			}
			defer merging.Release(1)
			tasks, err := p.tasks(ctx, part, units, done)
			if err != nil {
				return err
			}
			return dispatch.Run(ctx, r.DB.Router(), limits, tasks)
		})
	}
	return group.Wait()
}

// tasks returns the merges for the parts of units that are not done. A merge on the node that holds its
// range saves sending the rows once more.
func (p *progress) tasks(ctx context.Context, plan *chainpb.Plan, units []archive.Unit, done span.Set) (tasks []dispatch.Task, err error) {
	for _, unit := range units {
		gaps := done.Gaps(unit.Span)
		if len(gaps) == 0 {
			p.report(unit.Weight)
		}
		for _, gap := range gaps {
			part := archive.Unit{Span: gap, Weight: unit.Weight / uint64(len(gaps))}
			task := dispatch.Task{Do: func(ctx context.Context, conn grpc.ClientConnInterface) error {
				return p.merge(ctx, conn, plan, part)
			}}
			if !p.req.DryRun {
				route, err := p.DB.Router().Locate(ctx, target(gap, p.req.IntoPrefix).Start, false)
				if err != nil {
					return nil, err
				}
				task.Near = route.Holder
			}
			tasks = append(tasks, task)
		}
	}
	return tasks, nil
}

// progress adds finished units to a run's checkpoint.
type progress struct {
	*run
	total uint64
	// scale is the units' SheetScale.
	scale    uint32
	saver    *job.Saver
	narrower *archive.Narrower
	merged   atomic.Uint64

	mu sync.Mutex
}

// report counts further bytes as done. A block that straddles two sections counts in both.
func (p *progress) report(bytes uint64) {
	p.handle.Report("restoring", min(p.merged.Add(bytes), p.total), p.total, "bytes")
}

func (p *progress) merge(ctx context.Context, conn grpc.ClientConnInterface, plan *chainpb.Plan, unit archive.Unit) error {
	req := &wire.RestoreUnitRequest{Url: p.req.Url, Plan: p.narrower.Clip(ctx, plan, unit.Span), IntoPrefix: p.req.IntoPrefix}
	req.SumOriginal, req.Mirror = p.sumsOriginal(), mirrorOf(p.stretch, unit.Span)
	if !p.req.DryRun {
		req.Import, req.SheetScale = p.handle.ID(), p.scale
	}
	sum, err := wire.NewRestoreWorkerClient(conn).RestoreUnit(ctx, req)
	if err != nil {
		return pack.DamageWithin(unit.Span, err)
	}
	p.finish(unit, sum)
	p.saver.IfDue(func() error { return p.save(ctx, p.checkpoint()) })
	return nil
}

// finish counts a unit.
func (p *progress) finish(unit archive.Unit, unitSum *wire.RestoreSum) {
	p.mu.Lock()
	defer p.mu.Unlock()
	sum, original := decodeSum(p.saved.Sum), p.saved.Sum.GetOriginal().Plus(unitSum.Original)
	sum.Merge(decodeSum(unitSum))
	p.saved.Sum = encodeSum(sum)
	p.saved.Sum.Original = original
	p.saved.Done = chainpb.Spans(chain.Union(chainpb.Set(p.saved.Done), span.Set{unit.Span}))
	p.report(unit.Weight)
}

func (p *progress) checkpoint() *wire.RestoreCheckpoint {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.saved.CloneVT()
}
