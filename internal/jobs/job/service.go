package job

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/kv"
)

const (
	// longestWait is how long GetJob waits for a running job.
	longestWait = 500 * time.Millisecond
	// pollGap separates the reads of all who wait at one node, on average.
	pollGap = 2 * time.Millisecond
)

// Get returns one job, or NOT_FOUND.
func (m *Manager) Get(ctx context.Context, id uint64) (*api.Job, error) {
	roster, err := m.table.roster(ctx)
	if err != nil {
		return nil, err
	}
	view, err := m.table.views(ctx, slices.DeleteFunc(roster.GetClaims(), func(c *wire.JobRoster_Claim) bool { return c.Job != id })...)
	if err != nil {
		return nil, err
	}
	record, err := Record(ctx, m.table.db, id)
	if err != nil {
		return nil, err
	}
	return view(record), nil
}

// Unfinished returns the jobs that are running or held.
func (m *Manager) Unfinished(ctx context.Context) ([]*api.Job, error) {
	roster, err := m.table.roster(ctx)
	if err != nil {
		return nil, err
	}
	view, err := m.table.views(ctx, roster.GetClaims()...)
	if err != nil {
		return nil, err
	}
	var jobs []*api.Job
	for _, c := range roster.GetClaims() {
		record, err := Record(ctx, m.table.db, c.Job)
		if err != nil {
			return nil, err
		}
		if job := view(record); !job.State.Finished() {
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
	m.waiters.Add(1)
	defer m.waiters.Add(-1)
	for start := time.Now(); req.Wait && time.Since(start) < longestWait; {
		record, err := Record(ctx, m.table.db, req.Id)
		if err != nil {
			return nil, err
		}
		if record.Job.State != api.Job_RUNNING || record.Job.Parked {
			return record.Job, nil
		}
		if !pace.Sleep(ctx, min(time.Duration(m.waiters.Load())*pollGap+time.Since(start)/32, longestWait/2)) {
			return record.Job, nil
		}
	}
	job, err := m.Get(ctx, req.Id)
	if api.HasCode(err, api.Code_NOT_FOUND) {
		return nil, cmp.Or(m.nameRun(ctx), err)
	}
	return job, err
}

// ListJobs implements api.JobsServer.
func (m *Manager) ListJobs(_ *api.ListJobsRequest, stream api.Jobs_ListJobsServer) error {
	for job, err := range m.table.list(stream.Context(), kv.ScanOptions{}) {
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
