package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/archive"
	"github.com/tallowmere/waybill/internal/blob"
	"github.com/tallowmere/waybill/internal/chain"
	"github.com/tallowmere/waybill/internal/dispatch"
	"github.com/tallowmere/waybill/internal/job"
	"github.com/tallowmere/waybill/internal/pack"
	"github.com/tallowmere/waybill/internal/systable"
)

const (
	compactionKind = "compaction"
	mergesPerNode  = 2
	// runsAtOnce is how many merged links are written together, since a small one has work for few nodes.
	runsAtOnce = 4
)

// StartCompaction implements api.BackupsServer.
func (s *Service) StartCompaction(ctx context.Context, req *api.StartCompactionRequest) (*api.Job, error) {
	return s.submit(ctx, compactionKind, "of ", req)
}

// CompactUnit implements wire.BackupWorkerServer.
func (s *Service) CompactUnit(ctx context.Context, req *wire.CompactUnitRequest) (*wire.ExportSpansResponse, error) {
	if err := s.merges.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.merges.Release(1)
	store, err := s.cfg.Blobs(ctx, req.Url)
	if err != nil {
		return nil, err
	}
	return compactUnit(ctx, store, s.cfg.Limits.Pack, req)
}

func compactUnit(ctx context.Context, store blob.Store, limits pack.Limits, req *wire.CompactUnitRequest) (resp *wire.ExportSpansResponse, err error) {
	err = archive.OrOriginals(req.Plan, func(plan *chainpb.Plan) error {
		receipt := &wire.ExportReceipt{Span: req.Span}
		resp = &wire.ExportSpansResponse{Prefix: uniqueName(req.Prefix), Receipts: []*wire.ExportReceipt{receipt}}
		w := pack.NewWriter(store, resp.Prefix, limits)
		err := archive.Compact(ctx, store, plan, req.Bottom, w)
		if err == nil {
			receipt.Refs, err = w.EndRun(ctx)
		}
		if err == nil {
			resp.Bytes, err = w.Close(ctx)
		}
		return err
	})
	return resp, err
}

// unitRequests cuts the merge of a run of links into calls.
func unitRequests(ctx context.Context, store blob.Store, m *chainpb.Merged, plan *chainpb.Plan, unitBytes uint64) ([]*wire.CompactUnitRequest, error) {
	units, err := archive.Units(ctx, store, plan, unitBytes)
	requests := make([]*wire.CompactUnitRequest, len(units))
	for i, unit := range units {
		requests[i] = &wire.CompactUnitRequest{
			Prefix: chain.DataPrefix(m.Job), Span: &chainpb.Span{Start: unit.Start, End: unit.End}, Bottom: m.First == 0,
		}
	}
	return requests, err
}

// completeMerged gives m the blocks of the calls, whose receipts must tile the plan as a backup's do.
func completeMerged(ctx context.Context, m *chainpb.Merged, plan *chainpb.Plan, calls []*wire.ExportSpansResponse, store blob.Store, limits pack.Limits) error {
	hull := chain.Hull(chainpb.Set(plan.Spans))
	whole := &chainpb.Manifest{Scope: []*chainpb.Span{{Start: hull.Start, End: hull.End}}}
	err := complete(ctx, whole, calls, store, uniqueName(chain.DataPrefix(m.Job)+"index-"), limits)
	m.Root, m.Bytes, m.Writers = whole.Root, whole.Bytes, whole.Writers
	return err
}

// compactor is the job.Runner for compactions. Each merged link is published by itself, so a new owner
// goes on with those that are still missing.
type compactor struct{ Config }

// compaction is one owner's work on the newest chain.
type compaction struct {
	Config
	handle *job.Handle
	url    string
	store  blob.Store
}

func (c compactor) open(ctx context.Context, h *job.Handle) (*compaction, error) {
	var req api.StartCompactionRequest
	if err := req.UnmarshalVT(h.Spec()); err != nil {
		return nil, err
	}
	store, err := c.Blobs(ctx, req.Url)
	return &compaction{c.Config, h, req.Url, store}, err
}

func (c compactor) Run(ctx context.Context, h *job.Handle) ([]byte, error) {
	run, err := c.open(ctx, h)
	if err != nil {
		return nil, err
	}
	target, err := run.target(ctx)
	if err != nil {
		return nil, err
	}
	if err := run.compact(ctx, target); err != nil {
		return nil, err
	}
	result := &api.CompactionResult{Chain: target.Number, Reads: uint32(target.Reads())}
	for _, m := range target.Merged {
		if m.Job == h.ID() {
			result.Merged, result.Bytes = result.Merged+1, result.Bytes+m.Bytes
		}
	}
	run.tidyUp(ctx)
	return result.MarshalVT()
}

// Undo keeps the merged links that were published, which are as good as any.
func (c compactor) Undo(ctx context.Context, h *job.Handle) error {
	ctx, cancel := context.WithTimeout(ctx, tidyWithin)
	defer cancel()
	if run, err := c.open(ctx, h); err == nil && h.Checkpoint() != nil {
		run.tidyUp(ctx)
	}
	return nil
}

func (c *compaction) tidyUp(ctx context.Context) {
	if catalog, err := archive.Load(ctx, c.store); err == nil && len(catalog.Damage()) == 0 {
		c.tidy(ctx, c.store, c.handle.ID(), catalog.Writers())
	} else {
		archive.Unpin(ctx, c.store, c.handle.ID())
	}
}

// target returns the chain that was the newest when the job began.
func (c *compaction) target(ctx context.Context) (*chain.Chain, error) {
	var saved wire.CompactCheckpoint
	catalog, err := archive.Load(ctx, c.store)
	if err := errors.Join(err, saved.UnmarshalVT(c.handle.Checkpoint())); err != nil {
		return nil, err
	}
	if saved.Chain == 0 && len(catalog) > 0 {
		saved.Chain = catalog[len(catalog)-1].Number
	}
	target := catalog.Find(saved.Chain)
	switch {
	case target == nil:
		return nil, chain.NoBackup()
	case target.Damage != nil:
		return nil, target.Damage
	}
	if err := chain.CheckOwner(target.Last().Cluster, c.Cluster); err != nil {
		return nil, err
	}
	encoded, err := saved.MarshalVT()
	if err != nil {
		return nil, err
	}
	return target, c.handle.Save(ctx, encoded)
}

func (c *compaction) compact(ctx context.Context, target *chain.Chain) error {
	now, err := systable.Now(ctx, c.DB)
	if err != nil {
		return err
	}
	stopRenewing, err := archive.Pin(ctx, c.store, c.handle.ID(), target.Number, now)
	defer stopRenewing()
	for runs := target.Compactions(); len(runs) > 0 && err == nil; runs = target.Compactions() {
		err = c.mergeAll(ctx, target, runs)
	}
	return err
}

// mergeAll publishes a merged link for each run, and adds them to target.
func (c *compaction) mergeAll(ctx context.Context, target *chain.Chain, runs []chain.Run) error {
	names, files := make([]string, len(runs)), make([][]byte, len(runs))
	phase := fmt.Sprintf("merging %d links at a time", runs[0].Len())
	var done atomic.Uint64
	c.handle.Report(phase, 0, uint64(len(runs)), "runs")
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runsAtOnce)
	for i, run := range runs {
		group.Go(func() error {
			m, plan := target.DraftMerged(run)
			m.Job = c.handle.ID()
			err := c.write(ctx, m, plan)
			if err == nil {
				// This fails for an owner that was replaced, whose objects the new one may have deleted.
				err = c.handle.Save(ctx, c.handle.Checkpoint())
			}
			if err == nil {
				names[i], files[i], err = archive.PublishMerged(ctx, c.store, m)
			}
			c.handle.Report(phase, done.Add(1), uint64(len(runs)), "runs")
			return err
		})
	}
	err := group.Wait()
	for i := 0; i < len(runs) && err == nil; i++ {
		err = target.AddMerged(names[i], files[i])
	}
	return err
}

// write has the nodes store a merged link's objects, and completes its manifest.
func (c *compaction) write(ctx context.Context, m *chainpb.Merged, plan *chainpb.Plan) error {
	router := c.DB.Router()
	requests, err := unitRequests(ctx, c.store, m, plan, archive.UnitBytes(plan, archive.Weight(plan.Layers), len(router.Stores())*mergesPerNode))
	if err != nil {
		return err
	}
	stores := router.Stores()
	calls, tasks := make([]*wire.ExportSpansResponse, len(requests)), make([]dispatch.Task, len(requests))
	for i, unit := range requests {
		tasks[i].Do = func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
			req := unit.CloneVT()
			req.Url, req.Plan = c.url, chain.Clip(plan, unit.Span.Span())
			calls[i], err = wire.NewBackupWorkerClient(conn).CompactUnit(ctx, req)
			return err
		}
	}
	// Otherwise the first node would get the only unit of every small run.
	if len(tasks) == 1 && len(stores) > 0 {
		tasks[0].Near = stores[rand.N(len(stores))]
	}
	if err := dispatch.Run(ctx, router, dispatch.Limits{PerNode: mergesPerNode, Patience: c.Limits.Patience}, tasks); err != nil {
		return err
	}
	return completeMerged(ctx, m, plan, calls, c.store, c.Limits.Pack)
}
