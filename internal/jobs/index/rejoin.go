package index

import (
	"context"

	"github.com/tallowmere/waybill/api"
)

// DropAll comes before a rejoin takes rows back, whose entries may have been swept since. It returns once no lookup is served.
// The standby then fills its primary's indexes anew. The service may be nil.
func (s *Service) DropAll(ctx context.Context) error {
	if s == nil {
		return nil
	}
	t, err := s.readTable(ctx)
	if err != nil || !s.TakesNoWrites() { // The caller may have been replaced, and the standby promoted.
		return err
	}
	for _, r := range t.records {
		if _, err := s.end(ctx, r.Index); err != nil {
			return err
		}
		if _, err := s.startDrop(ctx, api.NewJobID(), r); err != nil {
			return err
		}
	}
	return nil
}
