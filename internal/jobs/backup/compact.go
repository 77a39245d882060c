package backup

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const (
	compactionKind = "compaction"
	// runsAtOnce is how many merged links are written together, since a small one has work for few nodes.
	runsAtOnce = 4
)

// StartCompaction implements api.BackupsServer.
func (s *Service) StartCompaction(ctx context.Context, req *api.StartCompactionRequest) (*api.Job, error) {
	return s.cfg.submit(ctx, compactionKind, "of ", req)
}

// compactor is the job.Runner for compactions. Each merged link is published by itself, so a new owner
// goes on with those that are still missing.
type compactor struct{ Config }

func (c compactor) Run(ctx context.Context, h *job.Handle) ([]byte, error) {
	var req api.StartCompactionRequest
	if err := req.UnmarshalVT(h.Spec()); err != nil {
		return nil, err
	}
	return c.run(ctx, h, &req)
}

// Storage implements job.StorageUser.
func (compactor) Storage(h *job.Handle) (*wire.TryStorageRequest, error) {
	var req api.StartCompactionRequest
	err := req.UnmarshalVT(h.Spec())
	return &wire.TryStorageRequest{Url: req.Url, Write: true}, err
}

func (c compactor) run(ctx context.Context, h *job.Handle, req *api.StartCompactionRequest) ([]byte, error) {
	m, err := c.openMerger(ctx, h, req.Url)
	if err != nil {
		return nil, err
	}
	if err := m.settle(ctx); err != nil {
		return nil, err
	}
	target, err := m.compact(ctx, req.JoinOnly)
	if api.HasCode(err, api.Code_ALREADY_EXISTS) {
		target, err = m.compact(ctx, req.JoinOnly) // The chain got a base just as it was read.
	}
	// A job that fails may have published joined links too.
	if err := cmp.Or(err, m.lockJoined(ctx)); err != nil {
		return nil, err
	}
	result := &api.CompactionResult{Chain: target.Number, Reads: uint32(target.Reads())}
	for _, merged := range target.Merged {
		if merged.Job == h.ID() {
			result.Merged, result.Bytes = result.Merged+1, result.Bytes+merged.Bytes
		}
	}
	for _, l := range target.Links {
		if l.Job == h.ID() {
			result.Joined, result.Bytes = result.Joined+uint32(l.Run().Len()), result.Bytes+l.Bytes
		}
	}
	m.tidyUp(ctx)
	if err := m.prune(ctx); err != nil {
		return nil, err
	}
	if err := m.dropOutdated(ctx); err != nil {
		return nil, err
	}
	return result.MarshalVT()
}

func (c compactor) Undo(ctx context.Context, h *job.Handle) error {
	var req api.StartCompactionRequest
	if req.UnmarshalVT(h.Spec()) == nil {
		c.undoMerger(ctx, h, req.Url)
	}
	return nil
}

// compact joins and merges links of the chain that was the newest when the job began, and returns it. A job that
// only joins takes the newest that is too long.
func (m *merger) compact(ctx context.Context, joinOnly bool) (*chain.Chain, error) {
	catalog, err := archive.Load(ctx, m.store)
	if err != nil {
		return nil, err
	}
	number := m.saved.Chain
	if number == 0 && len(catalog) > 0 {
		number = catalog[len(catalog)-1].Number
		if long, err := m.tooLong(ctx, chain.Part(catalog)); err != nil {
			return nil, err
		} else if long != 0 && joinOnly {
			number = long
		}
	}
	target := catalog.Find(number)
	switch {
	case target == nil:
		return nil, chain.NoBackup()
	case target.Damage != nil:
		return nil, target.Damage
	}
	if err := chain.CheckOwner(target.Last().Cluster, m.Cluster); err != nil {
		return nil, err
	}
	return target, m.pinned(ctx, target, func() (err error) {
		if err = m.join(ctx, target); err != nil {
			return err
		} else if joinOnly {
			return m.mergeIfDue(ctx, target)
		}
		for runs := target.Compactions(); len(runs) > 0 && err == nil; runs = target.Compactions() {
			err = m.mergeAll(ctx, target, runs)
		}
		return err
	})
}

// mergeAll publishes a merged link for each run, and adds them to target.
func (m *merger) mergeAll(ctx context.Context, target *chain.Chain, runs []chain.Run) error {
	signer, err := m.signerFor(ctx, *target)
	if err != nil {
		return err
	}
	names, files := make([]string, len(runs)), make([][]byte, len(runs))
	phase := fmt.Sprintf("merging %d links at a time", runs[0].Len())
	var done atomic.Uint64
	m.handle.Report(phase, 0, uint64(len(runs)), "runs")
	group, ctx := panics.WithContext(ctx)
	group.SetLimit(runsAtOnce)
	for i, run := range runs {
		group.Go(func() error {
			merged, plan := target.DraftMerged(run)
			err := m.write(ctx, merged, plan, wire.BackupWorkerClient.CompactUnit, func(int) {})
			if names[i] = chain.MergedName(merged); err == nil {
				signer.SignMerged(merged)
				files[i], err = m.publish(ctx, names[i], merged)
			}
			m.handle.Report(phase, done.Add(1), uint64(len(runs)), "runs")
			return err
		})
	}
	err = group.Wait()
	for i := 0; i < len(runs) && err == nil; i++ {
		err = target.AddMerged(names[i], files[i])
	}
	return err
}
