package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/jobs/dispatch"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const mergesPerNode = 2

// CompactUnit implements wire.BackupWorkerServer.
func (s *Service) CompactUnit(ctx context.Context, req *wire.CompactUnitRequest) (*wire.ExportSpansResponse, error) {
	return s.asMerge(ctx, req, func(from pack.Source, to blob.Store) (*wire.ExportSpansResponse, error) {
		return compactUnit(ctx, from, to, s.cfg.packing(req.Sheets, req.Bottom && !req.Join), req)
	})
}

// asMerge does work as one of the node's merges, at their pace.
func (s *Service) asMerge(ctx context.Context, req *wire.CompactUnitRequest, work func(from pack.Source, to blob.Store) (*wire.ExportSpansResponse, error)) (*wire.ExportSpansResponse, error) {
	if err := s.merges.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.merges.Release(1)
	store, err := s.cfg.Blobs(ctx, req.Url)
	if err != nil {
		return nil, err
	}
	return work(archive.OnNode(pacedSource{store, s.mergePace}, s.cfg.Spool), store)
}

func compactUnit(ctx context.Context, from pack.Source, store blob.Store, limits pack.Limits, req *wire.CompactUnitRequest) (resp *wire.ExportSpansResponse, err error) {
	err = archive.OrOriginals(req.Plan, func(plan *chainpb.Plan) error {
		tile := &wire.ExportTile{Span: req.Span}
		resp = &wire.ExportSpansResponse{Prefix: uniqueName(req.Prefix), Tiles: []*wire.ExportTile{tile}}
		w := pack.NewWriter(store, resp.Prefix, limits)
		defer w.Discard()
		var err error
		if req.Join {
			err = archive.Join(ctx, from, plan, w)
		} else {
			err = archive.Compact(ctx, from, plan, req.Bottom, w)
		}
		if err == nil {
			tile.Refs, err = w.EndRun(ctx)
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
			Sheets: plan.Format > chain.RowsVersion,
		}
	}
	return requests, err
}

// completeMerged gives m the blocks of the calls, whose tiles must cover the plan exactly, as a backup's do.
func completeMerged(ctx context.Context, m *chainpb.Merged, plan *chainpb.Plan, calls []*wire.ExportSpansResponse, store blob.Store, limits pack.Limits) error {
	hull := chain.Hull(chainpb.Set(plan.Spans))
	whole := &chainpb.Manifest{Scope: []*chainpb.Span{{Start: hull.Start, End: hull.End}}}
	err := complete(ctx, whole, calls, store, uniqueName(chain.DataPrefix(m.Job)+"index-"), limits)
	if err != nil {
		return err
	}
	m.Root, m.Bytes, m.Writers, whole.Job = whole.Root, whole.Bytes, whole.Writers, m.Job
	return archive.See(ctx, store, whole)
}

// merger is one owner's work on a job that adds merged or joined links, or a base, to one chain.
type merger struct {
	Config
	handle   *job.Handle
	url      string
	location blob.Location
	store    blob.Store

	// saving guards saved. It is held while that is being stored, so it is no mutex.
	saving chan struct{}
	saved  wire.CompactCheckpoint
}

func (c Config) openMerger(ctx context.Context, h *job.Handle, url string) (*merger, error) {
	location, err := blob.ParseURL(url)
	if err != nil {
		return nil, err
	}
	store, err := c.Blobs(ctx, url)
	m := &merger{Config: c, handle: h, url: url, location: location, store: store, saving: make(chan struct{}, 1), saved: wire.CompactCheckpoint{Staged: map[string]string{}, GivenUp: map[uint32]uint64{}}}
	return m, errors.Join(err, m.saved.UnmarshalVT(h.Checkpoint()))
}

// settle publishes whatever earlier owners may have sent. Such a manifest can arrive at any later time, so
// none of the job's objects may be deleted until its name is taken (B9).
func (m *merger) settle(ctx context.Context) error {
	for name, staged := range m.saved.Staged {
		if _, err := archive.PublishCopy(ctx, m.store, name, staged); err != nil {
			return err
		}
		m.arrived(name)
	}
	return nil
}

// arrived notes that a name is taken. The next save records that.
func (m *merger) arrived(name string) {
	m.saving <- struct{}{}
	defer func() { <-m.saving }()
	delete(m.saved.Staged, name)
	m.saved.Published = append(m.saved.Published, name)
}

// undoMerger keeps what was published, which is as good as if the job had succeeded. What it cannot settle
// stays in the checkpoint, for an expiry to see.
func (c Config) undoMerger(ctx context.Context, h *job.Handle, url string) {
	ctx, cancel := context.WithTimeout(ctx, tidyWithin)
	defer cancel()
	switch m, err := c.openMerger(ctx, h, url); {
	case err != nil || m.saved.Chain == 0:
	case m.settle(ctx) == nil:
		m.tidyUp(ctx)
	default:
		archive.Unpin(ctx, m.store, h.ID())
	}
}

// save edits the checkpoint. It fails for an owner that was replaced.
func (m *merger) save(ctx context.Context, edit func(*wire.CompactCheckpoint)) error {
	m.saving <- struct{}{}
	defer func() { <-m.saving }()
	edit(&m.saved)
	encoded, err := m.saved.MarshalVT()
	if err != nil {
		return err
	}
	return m.handle.Save(ctx, encoded)
}

// pinned binds the job to a chain, and calls work while that chain's links are kept for it.
func (m *merger) pinned(ctx context.Context, target *chain.Chain, work func() error) error {
	if err := m.save(ctx, func(saved *wire.CompactCheckpoint) { saved.Chain = target.Number }); err != nil {
		return err
	}
	now, err := systable.Now(ctx, m.DB)
	if err != nil {
		return err
	}
	stopRenewing, err := archive.Pin(ctx, m.store, m.handle.ID(), target.NextBase(), now)
	defer stopRenewing()
	if err != nil {
		return err
	}
	return work()
}

// write has the nodes store a merged link's objects, and completes its manifest.
func (m *merger) write(ctx context.Context, merged *chainpb.Merged, plan *chainpb.Plan, method unitMethod, finished func(of int)) error {
	merged.Job = m.handle.ID()
	calls, err := m.spread(ctx, merged, plan, method, finished)
	if err != nil {
		return err
	}
	return completeMerged(ctx, merged, plan, calls, m.store, m.Limits.Pack)
}

type unitMethod func(wire.BackupWorkerClient, context.Context, *wire.CompactUnitRequest, ...grpc.CallOption) (*wire.ExportSpansResponse, error)

// spread has some node call method for each unit of a plan. finished is told of each, from several goroutines.
func (m *merger) spread(ctx context.Context, merged *chainpb.Merged, plan *chainpb.Plan, method unitMethod, finished func(of int)) (_ []*wire.ExportSpansResponse, err error) {
	defer func() { archive.TraceFlaws(ctx, m.store, plan.Chain, err) }()
	router := m.DB.Router()
	stores := router.Stores()
	requests, err := unitRequests(ctx, m.store, merged, plan, archive.UnitBytes(plan, archive.Weight(plan.Layers), len(stores)*mergesPerNode))
	if err != nil {
		return nil, err
	}
	calls, tasks := make([]*wire.ExportSpansResponse, len(requests)), make([]dispatch.Task, len(requests))
	narrower := archive.NewNarrower(m.store)
	for i, unit := range requests {
		tasks[i].Do = func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
			req := unit.CloneVT()
			req.Url, req.Plan = m.url, narrower.Clip(ctx, plan, unit.Span.Span())
			if calls[i], err = method(wire.NewBackupWorkerClient(conn), ctx, req); err == nil {
				finished(len(tasks))
			}
			return pack.DamageWithin(unit.Span.Span(), err)
		}
	}
	return calls, dispatch.Run(ctx, router, dispatch.Limits{PerNode: mergesPerNode, Patience: m.Limits.Patience}, tasks)
}

// publish returns the file that has the name afterwards, which is a rival's if that came first.
func (m *merger) publish(ctx context.Context, name string, manifest chain.Message) ([]byte, error) {
	staged := uniqueName(chain.DataPrefix(m.handle.ID())) + "staged"
	if err := m.store.Put(ctx, staged, chain.Encode(manifest)); err != nil {
		return nil, fmt.Errorf("storing %s: %w", staged, err)
	}
	if err := m.save(ctx, func(saved *wire.CompactCheckpoint) { saved.Staged[name] = staged }); err != nil {
		return nil, err
	}
	file, err := archive.PublishCopy(ctx, m.store, name, staged)
	if api.HasCode(err, api.Code_DISK_FULL) {
		// It will never arrive, and its objects may be what has filled the storage.
		return nil, cmp.Or(m.save(ctx, func(saved *wire.CompactCheckpoint) { delete(saved.Staged, name) }), err)
	}
	if file == nil {
		return nil, cmp.Or(err, error(api.Errorf(api.Code_DAMAGED, "%s is gone, although it was just stored", staged)))
	}
	m.arrived(name)
	return file, nil
}

// tidyUp must not be called while a manifest may be on its way. It deletes only objects that it saw before
// a save succeeded, since an owner that was replaced would otherwise delete the next one's.
func (m *merger) tidyUp(ctx context.Context) {
	m.tidy(ctx, m.store, m.handle.ID(), false, func() ([]string, error) {
		if err := m.save(ctx, func(*wire.CompactCheckpoint) {}); err != nil {
			return nil, err
		}
		catalog, err := archive.LoadAll(ctx, m.store)
		if err != nil {
			return nil, err
		}
		if !allArrived(&m.saved, catalog) {
			return nil, errors.New("the storage does not show all that the job has published")
		}
		return archive.InUse(catalog)
	})
}
