package index

import (
	"bytes"
	"cmp"
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// A rejoin takes rows back whose entries may have been swept since. An index that was whole at the shared time gets those again,
// and then follows as any standby's does. The entries of the rows that are given up are only stale (N6).

// Suspend comes before the rows go back to a time, and returns once no lookup is served. It drops the indexes that were not whole then.
// The service may be nil.
func (s *Service) Suspend(ctx context.Context, rejoin uint64, shared hlc.Timestamp) error {
	return s.eachNotKept(ctx, rejoin, func(r *wire.IndexRecord, now hlc.Timestamp) (err error) {
		if r.WholeFrom != 0 && cmp.Or(r.MirroredFrom, r.WholeFrom) <= shared {
			_, err = s.step(ctx, r.Index.Entries(), wire.IndexStep_CLOSE, r.Index, max(now, r.WholeFrom))
		} else if _, err = s.end(ctx, r.Index); err == nil {
			_, err = s.startDrop(ctx, api.NewJobID(), r)
		}
		return err
	})
}

// Resume comes once all rows' ranges are a standby's, and has the other indexes follow.
func (s *Service) Resume(ctx context.Context, rejoin uint64, shared hlc.Timestamp) error {
	return s.eachNotKept(ctx, rejoin, func(r *wire.IndexRecord, _ hlc.Timestamp) error {
		id := api.NewJobID()
		_, err := s.submit(ctx, id, "after a rejoin, go on with the "+describe(r.Index), &wire.IndexSpec{Create: r.Index, KeptSince: shared}, func(tx *kv.Tx) error {
			record, err := read(tx, r.Index)
			if err != nil {
				return err
			} else if record.WholeFrom == 0 {
				return api.Errorf(api.Code_ABORTED, "the index %q has a job already", r.Index.Name)
			}
			return systable.Put(tx, recordKey(r.Index.Name), &wire.IndexRecord{Version: recordVersion, Index: record.Index, Job: id, KeptBy: rejoin, SourceWhole: shared})
		})
		return err
	})
}

func (s *Service) eachNotKept(ctx context.Context, rejoin uint64, visit func(_ *wire.IndexRecord, now hlc.Timestamp) error) error {
	if s == nil {
		return nil
	}
	t, err := s.readTable(ctx)
	if err != nil || !s.TakesNoWrites() { // The caller may have been replaced, and the standby promoted.
		return err
	}
	for _, r := range t.records {
		if err == nil && r.KeptBy != rejoin {
			err = visit(r, t.at)
		}
	}
	return err
}

// revive puts the entries that were deleted since the shared time again, and so leaves no row to fill. Without that history, all are left.
func (f *backfill) revive(ctx context.Context) error {
	// A sweep commits at a time at which it has read its rows, and so before their ranges became a standby's.
	if err := pace.Wait(ctx, 2*hlc.MaxOffset); err != nil {
		return err
	}
	now, err := systable.Now(ctx, f.DB)
	if err != nil {
		return err
	}
	err = f.putFor(ctx, f.index.Entries(), now, func(v rows.Entry) ([]byte, error) {
		if !v.Deleted {
			return nil, nil
		}
		return bytes.Clone(v.Key), nil
	})
	switch {
	case err == nil:
		f.saved.Key = f.index.Rows().End
	case !api.HasCode(err, api.Code_NOT_COVERED):
		return err
	}
	return f.save(ctx)
}
