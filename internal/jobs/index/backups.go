package index

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// A backup has definitions, and no entry. So no restore can bring one that its rows do not have.

// InBackup returns the indexes as a link that ends at a time lists them. Those that have been dropped since are among them, while the
// table's history has them.
func InBackup(ctx context.Context, db *kv.DB, end hlc.Timestamp) (listed []*chainpb.IndexDefinition, _ error) {
	records, err := decodeAll(db.Scan(ctx, keys.Table(tableName), kv.ScanOptions{At: end}))
	if err != nil && !api.HasCode(err, api.Code_NOT_COVERED) && !api.HasCode(err, api.Code_REFUSED) {
		return nil, err
	}
	// Those of the present count too. A standby's links end at times of its primary's, when its own table had less or nothing.
	present, err := decodeAll(db.Scan(ctx, keys.Table(tableName), kv.ScanOptions{}))
	for _, r := range present {
		i := slices.IndexFunc(records, func(then *wire.IndexRecord) bool { return then.Index.Name == r.Index.Name })
		if i < 0 {
			records = append(records, r)
		} else if records[i].WholeFrom == 0 {
			records[i] = r
		}
	}
	for _, r := range records {
		x := &chainpb.IndexDefinition{Name: r.Index.Name, Prefix: r.Index.Prefix, Fields: r.Index.Fields}
		if listed = append(listed, x); r.WholeFrom != 0 && r.WholeFrom <= end {
			x.Id = r.Index.Id
		}
	}
	return listed, err
}

// createListed starts to fill an index that a link lists.
func (s *Service) createListed(ctx context.Context, id uint64, listed *chainpb.IndexDefinition, record *wire.IndexRecord) error {
	if has, err := s.Has(ctx, protocol.Indexes); !has {
		return cmp.Or(err, protocol.Indexes.Require("an index", protocol.V6))
	}
	record.Index = &wire.Index{Id: id, Name: listed.Name, Prefix: listed.Prefix, Fields: listed.Fields}
	if err := checkDefinition(record.Index); err != nil {
		return err
	}
	_, err := s.create(ctx, record)
	return err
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
			err := s.createListed(ctx, api.NewJobID(), x, &wire.IndexRecord{Source: x.Id, SourceWhole: end})
			if err != nil && passing(err) {
				return err
			}
			if err != nil {
				s.Logger.Warn("the backup's index is left out", "index", x.Name, "reason", err)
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
	return isDefinedAs(r.Index, x)
}

func isDefinedAs(x *wire.Index, listed *chainpb.IndexDefinition) bool {
	return x.Name == listed.Name && bytes.Equal(x.Prefix, listed.Prefix) && slices.Equal(x.Fields, listed.Fields)
}
