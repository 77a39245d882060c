package index

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// A backup has definitions, and no entry. So no restore can bring one that its rows do not have.

const restorePoll = 200 * time.Millisecond

// InBackup returns the indexes as a link that ends at a time lists them.
func InBackup(ctx context.Context, db *kv.DB, end hlc.Timestamp) (listed []*chainpb.IndexDefinition, err error) {
	var records []*wire.IndexRecord
	_, err = db.View(ctx, func(tx *kv.Tx) (err error) {
		records, err = readAll(tx)
		return err
	})
	for _, r := range records {
		x := &chainpb.IndexDefinition{Name: r.Index.Name, Prefix: r.Index.Prefix, Fields: r.Index.Fields}
		if listed = append(listed, x); r.WholeFrom != 0 && r.WholeFrom <= end {
			x.Id = r.Index.Id
		}
	}
	return listed, err
}

// createListed starts to fill an index that a link lists. It passes over one that the cluster cannot have, or has the name of.
func (s *Service) createListed(ctx context.Context, id uint64, listed *chainpb.IndexDefinition, record *wire.IndexRecord) (started bool, _ error) {
	if has, err := s.Has(ctx, protocol.Indexes); err != nil {
		return false, err
	} else if !has {
		s.Logger.Warn("the backup's index is left out, since the cluster's upgrade is unfinished", "index", listed.Name)
		return false, nil
	}
	record.Index = &wire.Index{Id: id, Name: listed.Name, Prefix: listed.Prefix, Fields: listed.Fields}
	err := checkDefinition(record.Index)
	if err == nil {
		_, err = s.create(ctx, record)
	}
	if err == nil || passing(err) {
		return err == nil, err
	}
	s.Logger.Warn("the backup's index is left out", "index", listed.Name, "reason", err)
	return false, nil
}

// restoredID follows from the restore's, so that its next owner starts no other fill. No two are neighbours, whose entries would
// touch, and none is one that an owner of release 901ef8be gives: those are the next few after the restore's.
func restoredID(restore uint64, i int) uint64 { return restore + 2*uint64(maxIndexes+i) }

// Restore creates the indexes of a restore that has committed, and waits until each is whole or has failed. The service may be nil.
func (s *Service) Restore(ctx context.Context, restore *job.Handle, listed []*chainpb.IndexDefinition) error {
	if s == nil || len(listed) == 0 {
		return nil
	}
	return persistence.Do(ctx, passing, func() error {
		var fills []uint64
		for i, x := range listed {
			id := restoredID(restore.ID(), i)
			if started, err := s.createListed(ctx, id, x, &wire.IndexRecord{}); err != nil {
				return err
			} else if started {
				fills = append(fills, id)
			}
		}
		for len(fills) > 0 {
			fill, err := s.Jobs.Get(ctx, fills[0])
			if err != nil {
				return err
			}
			restore.Report("filling indexes", fill.Progress.GetDone(), 0, "rows")
			if fill.State.Finished() {
				fills = fills[1:]
			} else if err := pace.Wait(ctx, restorePoll); err != nil {
				return err
			}
		}
		return nil
	})
}

// Mirror gives a standby the indexes that were whole in its primary at the end of its next link, and no others. The service may be nil.
func (s *Service) Mirror(ctx context.Context, listed []*chainpb.IndexDefinition, end hlc.Timestamp) error {
	if s == nil {
		return nil
	}
	t, err := s.readTable(ctx)
	if err != nil || !s.TakesNoWrites() { // The caller may have been replaced, and the standby promoted.
		return err
	}
	for _, r := range t.records {
		if r.Source|r.KeptBy != 0 && r.WholeFrom == 0 && !slices.ContainsFunc(listed, func(x *chainpb.IndexDefinition) bool { return standsFor(r, x) }) {
			if _, err := s.startDrop(ctx, api.NewJobID(), r); err != nil {
				return err
			}
		}
	}
	for _, x := range listed {
		if x.Id != 0 && !slices.ContainsFunc(t.records, func(r *wire.IndexRecord) bool { return standsFor(r, x) }) {
			if _, err := s.createListed(ctx, api.NewJobID(), x, &wire.IndexRecord{Source: x.Id, SourceWhole: end}); err != nil {
				return err
			}
		}
	}
	return nil
}

// standsFor reports whether a standby's index is its copy of one that a link lists.
func standsFor(r *wire.IndexRecord, x *chainpb.IndexDefinition) bool {
	if r.KeptBy == 0 {
		return r.Source == x.Id
	}
	return r.Index.Name == x.Name && bytes.Equal(r.Index.Prefix, x.Prefix) && slices.Equal(r.Index.Fields, x.Fields)
}
