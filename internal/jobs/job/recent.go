package job

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// Recent returns the last jobs to be started, newest first.
func (m *Manager) Recent(ctx context.Context, limit int) (jobs []*api.Job, err error) {
	roster, err := m.table.roster(ctx)
	if err != nil {
		return nil, err
	}
	for row, err := range m.table.db.Scan(ctx, keys.Table(recordTable), kv.ScanOptions{Reverse: true, Limit: limit}) {
		record, err := systable.Decode[wire.JobRecord](row, err, formatVersion)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, join(record, roster))
	}
	return jobs, nil
}
