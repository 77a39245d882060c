package index

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const restorePoll = 200 * time.Millisecond

// restoredID follows from the restore's, so that its next owner starts no other fill. No two are neighbours, whose entries would
// touch, and none is one that an owner of release 901ef8be gives: those are the next few after the restore's.
func restoredID(restore uint64, i int) uint64 { return restore + 2*uint64(maxIndexes+i) }

// Restore creates the indexes of a restore that has committed, waits until each is whole or has failed, and says which. The service may be nil.
func (s *Service) Restore(ctx context.Context, restore *job.Handle, listed []*chainpb.IndexDefinition) ([]*api.RestoredIndex, error) {
	if s == nil {
		return nil, nil
	}
	outcomes := make([]error, len(listed))
	for i, x := range listed {
		outcomes[i] = persistence.Do(ctx, passing, func() error { return s.createListed(ctx, restoredID(restore.ID(), i), x, &wire.IndexRecord{}) })
	}
	var results []*api.RestoredIndex
	for i, x := range listed {
		// An index that has the name already may be just as good.
		if outcomes[i] == nil || api.HasCode(outcomes[i], api.Code_ALREADY_EXISTS) {
			outcomes[i] = persistence.Do(ctx, passing, func() error { return s.awaitWhole(ctx, restore, x, restoredID(restore.ID(), i)) })
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		result := &api.RestoredIndex{Name: x.Name, Prefix: x.Prefix, Fields: x.Fields}
		if outcomes[i] != nil {
			result.Error = api.AsError(outcomes[i])
			s.Logger.Warn("the backup's index is left out", "index", x.Name, "reason", outcomes[i])
		}
		results = append(results, result)
	}
	return results, nil
}

// awaitWhole goes by the table, since the index may pass from its first fill to another, as after a loss of history.
func (s *Service) awaitWhole(ctx context.Context, restore *job.Handle, listed *chainpb.IndexDefinition, fillID uint64) error {
	for {
		fill, err := s.Jobs.Get(ctx, fillID)
		if err != nil && !api.HasCode(err, api.Code_NOT_FOUND) {
			return err
		}
		over := fill == nil || fill.State.Finished()
		record, err := s.find(ctx, listed.Name)
		switch {
		case api.HasCode(err, api.Code_NOT_FOUND) && over:
			return notFilled(fill)
		case api.HasCode(err, api.Code_NOT_FOUND): // The fill is being undone, and will say why.
		case err != nil:
			return err
		case !isDefinedAs(record.Index, listed):
			return api.Errorf(api.Code_ALREADY_EXISTS, "the cluster has the %s: drop that, and create this one", describe(record.Index))
		case record.WholeFrom != 0:
			return nil
		case record.Job != fillID:
			fillID = record.Job
		case over:
			return api.Errorf(api.Code_REFUSED, "it must be filled again: see 'waybill index list'")
		}
		restore.Report("filling indexes", fill.GetProgress().GetDone(), 0, "rows")
		if err := pace.Wait(ctx, restorePoll); err != nil {
			return err
		}
	}
}

// notFilled says why a job that has ended, and may be nil, has left no index. Its own code might pass for one of a passing fault.
func notFilled(fill *api.Job) error {
	if fill.GetError() == nil {
		return api.Errorf(api.Code_ABORTED, "it has been cancelled or dropped")
	}
	return api.Errorf(api.Code_ABORTED, "job %d did not fill it: %s", fill.Id, fill.Error.Message)
}
