package job

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// Recent returns the last jobs to be started, newest first.
func (m *Manager) Recent(ctx context.Context, limit int) (jobs []*api.Job, err error) {
	for job, err := range m.table.list(ctx, kv.ScanOptions{Reverse: true, Limit: limit}) {
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, job)
	}
	return jobs, nil
}
