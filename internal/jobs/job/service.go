package job

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// longestWait is how long GetJob waits for a running job.
const longestWait = 500 * time.Millisecond

// Get returns one job, or NOT_FOUND.
func (m *Manager) Get(ctx context.Context, id uint64) (*api.Job, error) {
	roster, err := m.table.roster(ctx)
	if err != nil {
		return nil, err
	}
	return m.table.get(ctx, id, roster)
}

// Unfinished returns the jobs that are running or held.
func (m *Manager) Unfinished(ctx context.Context) ([]*api.Job, error) {
	roster, err := m.table.roster(ctx)
	if err != nil {
		return nil, err
	}
	var jobs []*api.Job
	for _, c := range roster.GetClaims() {
		job, err := m.table.get(ctx, c.Job, roster)
		if err != nil {
			return nil, err
		}
		if !job.State.Finished() {
			jobs = append(jobs, job)
		}
	}
	return jobs, nil
}

// Running returns the IDs of the jobs that are neither held nor finished.
func (m *Manager) Running(ctx context.Context) (ids []uint64, err error) {
	roster, err := m.table.roster(ctx)
	for _, c := range roster.GetClaims() {
		if c.Token != 0 {
			ids = append(ids, c.Job)
		}
	}
	return ids, err
}

// GetJob implements api.JobsServer.
func (m *Manager) GetJob(ctx context.Context, req *api.GetJobRequest) (*api.Job, error) {
	start := time.Now()
	for {
		job, err := m.Get(ctx, req.Id)
		waited := time.Since(start)
		if err != nil || !req.Wait || job.State != api.Job_RUNNING || waited >= longestWait {
			return job, err
		}
		if !pace.Sleep(ctx, min(2*time.Millisecond+waited/32, longestWait/10)) {
			return job, nil
		}
	}
}

// ListJobs implements api.JobsServer.
func (m *Manager) ListJobs(_ *api.ListJobsRequest, stream api.Jobs_ListJobsServer) error {
	roster, err := m.table.roster(stream.Context())
	if err != nil {
		return err
	}
	for job, err := range m.table.all(stream.Context(), roster) {
		if err != nil {
			return err
		}
		if err := stream.Send(job); err != nil {
			return err
		}
	}
	return nil
}

// CancelJob implements api.JobsServer.
func (m *Manager) CancelJob(ctx context.Context, req *api.CancelJobRequest) (*api.Job, error) {
	return m.Cancel(ctx, req.Id)
}
