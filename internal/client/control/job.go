package control

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// InThisRun returns a context whose orders can begin a new job only until all nodes have been down at once.
func (c Client) InThisRun(ctx context.Context, id uint64) (context.Context, error) {
	var header metadata.MD
	err := c.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		_, err := api.NewJobsClient(conn).GetJob(ctx, &api.GetJobRequest{Id: id}, grpc.Header(&header))
		return err
	})
	if !api.HasCode(err, api.Code_NOT_FOUND) {
		return ctx, err
	}
	for _, run := range header.Get(api.RunHeader) { // A node of protocol 6 names none.
		ctx = metadata.AppendToOutgoingContext(ctx, api.RunHeader, run)
	}
	return ctx, nil
}

// GetJob returns a job. With wait, the node first gives a running one a moment to change.
func (c Client) GetJob(ctx context.Context, id uint64, wait bool) (j *api.Job, err error) {
	err = c.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		j, err = api.NewJobsClient(conn).GetJob(ctx, &api.GetJobRequest{Id: id, Wait: wait})
		if wait {
			return NoNews(err)
		}
		return err
	})
	return j, err
}

// AwaitJob returns a job once enough says so.
func (c Client) AwaitJob(ctx context.Context, id uint64, watch func(*api.Job), enough func(*api.Job) bool) (*api.Job, error) {
	const newsLasts = 2 * time.Second // A node answers twice a second.
	for heard := (time.Time{}); ; {
		j, err := c.GetJob(ctx, id, true)
		switch {
		case heard.IsZero() && (api.HasCode(err, api.Code_NOT_FOUND) || api.HasCode(err, api.Code_PERMISSION_DENIED)):
			return nil, err
		case err != nil && !pace.InTime(ctx) && time.Since(heard) < newsLasts:
			return nil, mayBeRunning(id, fmt.Errorf("%w while the job was unfinished", cmp.Or(ctx.Err(), context.DeadlineExceeded)))
		case err != nil:
			return nil, mayBeRunning(id, err)
		}
		if heard = time.Now(); enough(j) {
			return j, nil
		}
		if j.Parked {
			return nil, api.Errorf(api.Code_OUTCOME_UNKNOWN, "%s", j.ParkedNote())
		}
		if watch != nil {
			watch(j)
		}
	}
}

// JobResult waits until a job is held or finished, and returns its result or its failure.
func (c Client) JobResult(ctx context.Context, id uint64, watch func(*api.Job), into proto.Message) error {
	j, err := c.AwaitJob(ctx, id, watch, Stopped)
	if err != nil {
		return err
	}
	return ResultOf(j, into)
}

// ResultOf returns a job's failure, or reads its result.
func ResultOf(j *api.Job, into proto.Message) error {
	if j.Error != nil {
		return j.Error
	}
	return proto.Unmarshal(j.Result, into)
}

// DecideJob sends a decision, and returns the job once enough says so.
func (c Client) DecideJob(ctx context.Context, id uint64, enough func(*api.Job) bool, send func(context.Context, grpc.ClientConnInterface) (*api.Job, error)) (*api.Job, error) {
	err := c.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		_, err := send(ctx, conn)
		return err
	})
	if err != nil {
		return nil, UnknownIfUnanswered(id, err)
	}
	return c.AwaitJob(ctx, id, nil, enough)
}

// CancelJob stops a job, and returns once its work is undone. With an error, the job is nil unless it is what shows the failure.
func (c Client) CancelJob(ctx context.Context, id uint64) (*api.Job, error) {
	answered := func(j *api.Job) bool { return Finished(j) || j.TookEffect && !j.Parked || stuckUndoing(j) }
	j, err := c.DecideJob(ctx, id, answered, func(ctx context.Context, conn grpc.ClientConnInterface) (*api.Job, error) {
		return api.NewJobsClient(conn).CancelJob(ctx, &api.CancelJobRequest{Id: id})
	})
	if err != nil {
		return nil, err
	}
	if j.State == api.Job_SUCCEEDED {
		return j, api.Errorf(api.Code_REFUSED, "%s %d has already succeeded, and stays in effect", j.Kind, id)
	}
	if j.Error.GetCode() == api.Code_OUTCOME_UNKNOWN {
		return j, j.Error
	}
	if j.TookEffect {
		return j, api.Errorf(api.Code_REFUSED, "%s %d has already taken effect, and goes on", j.Kind, id)
	}
	if !Finished(j) {
		return j, api.Errorf(api.Code_OUTCOME_UNKNOWN, "the cancel is recorded, but the work is not undone yet. %s", j.StallNote())
	}
	return j, nil
}

// Stopped reports whether a job is held or finished.
func Stopped(j *api.Job) bool { return j.State != api.Job_RUNNING }

// Finished reports whether a job has ended for good.
func Finished(j *api.Job) bool { return j.State.Finished() }

// stuckUndoing allows for an outage that ends by itself, such as a node's restart.
func stuckUndoing(j *api.Job) bool {
	const patience = 45 * time.Second
	return j.Progress.GetPhase() == api.PhaseUndoing && time.Duration(j.Progress.GetStalledFor()) >= patience
}

// UnknownIfUnanswered keeps a lack of news about a job from passing for its failure.
func UnknownIfUnanswered(id uint64, err error) error {
	if !api.HasCode(err, api.Code_UNAVAILABLE) {
		return err
	}
	return mayBeRunning(id, err)
}

func mayBeRunning(id uint64, err error) error {
	return api.Errorf(api.Code_OUTCOME_UNKNOWN, "job %d may still be running; follow it with `waybill job wait %[1]d` (the wait ended with: %v)", id, err)
}
