package job

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
)

// CancelAll is Cancel for the unfinished jobs of some kinds, which it returns.
func (m *Manager) CancelAll(ctx context.Context, kinds ...string) ([]*api.Job, error) {
	jobs, err := m.Unfinished(ctx)
	jobs = slices.DeleteFunc(jobs, func(j *api.Job) bool { return !slices.Contains(kinds, j.Kind) })
	for _, j := range jobs {
		if err == nil {
			_, err = m.Cancel(ctx, j.Id)
		}
	}
	return jobs, err
}
