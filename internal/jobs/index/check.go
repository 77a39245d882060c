package index

import (
	"cmp"
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/indexing"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// CheckIndex implements api.IndexesServer.
func (s *Service) CheckIndex(ctx context.Context, req *api.CheckIndexRequest) (*api.CheckIndexResponse, error) {
	record, err := s.Whole(ctx, req.Name)
	if err != nil {
		return nil, err
	}
	now, err := s.DB.Router().Now(ctx)
	if err != nil {
		return nil, err
	}
	x, found := record.Index, &api.CheckIndexResponse{Timestamp: cmp.Or(record.Mirror.GetThrough(), max(now, record.WholeFrom))}
	entriesAt := cmp.Or(record.Mirror.GetEntriesAt(), found.Timestamp)
	for page, err := range s.DB.Pages(ctx, x.Rows(), kv.ScanOptions{At: found.Timestamp, Long: true}) {
		if err == nil {
			err = s.checkRows(ctx, x, page.Rows, entriesAt, found)
		}
		if err != nil {
			return nil, err
		}
	}
	entries, err := s.DB.Count(ctx, x.Entries(), entriesAt, hlc.Max)
	if err == nil {
		_, err = s.stored(ctx, x) // A drop would have left entries missing.
	}
	found.Stale = entries - (found.Rows - found.Missing)
	return found, err
}

func (s *Service) checkRows(ctx context.Context, x *wire.Index, rows []*wire.Row, entriesAt hlc.Timestamp, found *api.CheckIndexResponse) error {
	var wanted [][]byte
	for _, row := range rows {
		if entry, err := indexing.Append(nil, x, row.Key, row.Value); err != nil {
			found.Rows, found.Missing = found.Rows+1, found.Missing+1
		} else if entry != nil {
			wanted = append(wanted, entry)
		}
	}
	s.Throttle.Pay(ctx, len(wanted)*entryCost)
	entries, err := s.DB.GetMany(ctx, wanted, entriesAt)
	for _, entry := range entries {
		found.Rows++
		if entry.Deleted {
			found.Missing++
		}
	}
	return err
}
