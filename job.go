package waybill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/route"
)

// JobID names an import, a backup or a restore. In JSON it is a string of decimal digits.
type JobID uint64

// ParseJobID reads what [JobID.String] wrote.
func ParseJobID(text string) (JobID, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, api.Errorf(api.Code_INVALID, "%q is not a job's ID, which is a number", text)
	}
	return JobID(id), nil
}

func (id JobID) String() string { return strconv.FormatUint(uint64(id), 10) }

// MarshalText implements [encoding.TextMarshaler].
func (id JobID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *JobID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseJobID(string(text))
	return err
}

// JobState is where a job stands.
type JobState string

// A job that has failed or was cancelled has left nothing behind, unless its error is [ErrOutcomeUnknown].
const (
	JobRunning   JobState = "running"
	JobHeld      JobState = "held"
	JobSucceeded JobState = "succeeded"
	JobFailed    JobState = "failed"
	JobCancelled JobState = "cancelled"
)

// Job is work that outlives the call that started it, and the loss of any node.
type Job struct {
	ID JobID
	// Kind is "import", "backup", "restore", "compaction" or "expiry".
	Kind        string
	State       JobState
	Description string
	// Author is the name in the certificate that started the job or set its purge schedule, if there was one.
	Author string
	// Finished is zero while the job is running or held.
	Created, Finished Timestamp
	// Node runs the job now. It is zero if none does.
	Node     int
	Progress Progress
	// Parked says that the job kept ending the nodes that ran it, and waits for [DB.CancelJob] to try it again.
	Parked bool
	// Err says why the job failed or was cancelled or, while it runs, why it is being undone.
	Err error
}

// Progress says how far a running job has come.
type Progress struct {
	Phase string
	// Done and Total count Unit, such as "rows" or "bytes". Total is zero while unknown.
	Done, Total uint64
	Unit        string
	// StalledFor is how long the job has stood still. It is zero for the first 25 s of that, or 10 s if there is a LastErr.
	StalledFor time.Duration
	// LastErr is what the attempts of a stalled job keep failing with, if they do.
	LastErr error
}

func newJob(j *api.Job) Job {
	p := j.Progress
	job := Job{
		ID: JobID(j.Id), Kind: j.Kind, State: JobState(j.State.Name()), Description: j.Description, Author: j.Author,
		Created: Timestamp(j.Created), Finished: Timestamp(j.Finished), Node: int(j.Node), Parked: j.Parked,
		Progress: Progress{Phase: p.GetPhase(), Done: p.GetDone(), Total: p.GetTotal(), Unit: p.GetUnit(), StalledFor: time.Duration(p.GetStalledFor())},
	}
	if p.GetLastError() != nil {
		job.Progress.LastErr = p.LastError
	}
	if j.Error != nil {
		job.Err = j.Error
	}
	return job
}

// Job returns one job, or [ErrNotFound].
func (db *DB) Job(ctx context.Context, id JobID) (Job, error) {
	j, err := db.getJob(ctx, id, false)
	if err != nil {
		return Job{}, err
	}
	return newJob(j), nil
}

// Jobs returns every job, oldest first.
func (db *DB) Jobs(ctx context.Context) ([]Job, error) {
	var jobs []Job
	err := db.callAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		jobs = nil
		stream, err := api.NewJobsClient(conn).ListJobs(ctx, &api.ListJobsRequest{})
		for err == nil {
			var j *api.Job
			if j, err = stream.Recv(); err == nil {
				jobs = append(jobs, newJob(j))
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	return jobs, err
}

// WaitJob returns a job once it is held or finished. A job's own failure is in [Job.Err]. Unless it is
// nil, watch is shown the job about twice a second meanwhile. If ctx ends first the job goes on, and
// the error is [ErrOutcomeUnknown].
func (db *DB) WaitJob(ctx context.Context, id JobID, watch func(Job)) (Job, error) {
	j, err := db.awaitJob(ctx, id, watch, stopped)
	if err != nil {
		return Job{}, err
	}
	return newJob(j), nil
}

// CancelJob stops a job, and returns once its work is undone. For a job that has taken effect it
// changes nothing and fails with [ErrRefused]. If the undoing is stuck, it fails with [ErrOutcomeUnknown] and
// the reason, and the cluster goes on trying.
func (db *DB) CancelJob(ctx context.Context, id JobID) (Job, error) {
	answered := func(j *api.Job) bool { return finished(j) || j.TookEffect && !j.Parked || stuckUndoing(j) }
	j, err := db.decideJob(ctx, id, answered, func(ctx context.Context, conn grpc.ClientConnInterface) (*api.Job, error) {
		return api.NewJobsClient(conn).CancelJob(ctx, &api.CancelJobRequest{Id: uint64(id)})
	})
	if err != nil {
		return Job{}, err
	}
	if j.State == api.Job_SUCCEEDED {
		return newJob(j), api.Errorf(api.Code_REFUSED, "%s %d has already succeeded, and stays in effect", j.Kind, id)
	}
	if j.Error.GetCode() == api.Code_OUTCOME_UNKNOWN {
		return newJob(j), j.Error
	}
	if j.TookEffect {
		return newJob(j), api.Errorf(api.Code_REFUSED, "%s %d has already taken effect, and goes on", j.Kind, id)
	}
	if !finished(j) {
		return newJob(j), api.Errorf(api.Code_OUTCOME_UNKNOWN, "the cancel is recorded, but the work is not undone yet. %s", j.StallNote())
	}
	return newJob(j), nil
}

// inThisRun returns a context whose orders can begin a new job only until all nodes have been down at once.
func (db *DB) inThisRun(ctx context.Context, id uint64) (context.Context, error) {
	var header metadata.MD
	err := db.callAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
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

func finished(j *api.Job) bool { return j.State.Finished() }

// stuckUndoing allows for an outage that ends by itself, such as a node's restart.
func stuckUndoing(j *api.Job) bool {
	const patience = 45 * time.Second
	return j.Progress.GetPhase() == api.PhaseUndoing && time.Duration(j.Progress.GetStalledFor()) >= patience
}

// decideJob sends a decision, and returns the job once enough says so.
func (db *DB) decideJob(ctx context.Context, id JobID, enough func(*api.Job) bool, send func(context.Context, grpc.ClientConnInterface) (*api.Job, error)) (*api.Job, error) {
	err := db.callAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		_, err := send(ctx, conn)
		return err
	})
	if err != nil {
		return nil, unknownIfUnanswered(id, err)
	}
	return db.awaitJob(ctx, id, nil, enough)
}

func (db *DB) getJob(ctx context.Context, id JobID, wait bool) (j *api.Job, err error) {
	err = db.callAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		j, err = api.NewJobsClient(conn).GetJob(ctx, &api.GetJobRequest{Id: uint64(id), Wait: wait})
		if wait {
			return noNews(err)
		}
		return err
	})
	return j, err
}

func stopped(j *api.Job) bool { return j.State != api.Job_RUNNING }

// awaitJob returns a job once enough says so.
func (db *DB) awaitJob(ctx context.Context, id JobID, watch func(Job), enough func(*api.Job) bool) (*api.Job, error) {
	const newsLasts = 2 * time.Second // A node answers twice a second.
	for heard := (time.Time{}); ; {
		j, err := db.getJob(ctx, id, true)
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
			watch(newJob(j))
		}
	}
}

// jobResult waits until a job is held or finished, and returns its result or its failure.
func (db *DB) jobResult(ctx context.Context, id JobID, watch func(Job), into proto.Message) error {
	j, err := db.awaitJob(ctx, id, watch, stopped)
	if err != nil {
		return err
	}
	return resultOf(j, into)
}

func resultOf(j *api.Job, into proto.Message) error {
	if j.Error != nil {
		return j.Error
	}
	return proto.Unmarshal(j.Result, into)
}

// unknownIfUnanswered keeps a lack of news about a job from passing for its failure.
func unknownIfUnanswered(id JobID, err error) error {
	if !api.HasCode(err, api.Code_UNAVAILABLE) {
		return err
	}
	return mayBeRunning(id, err)
}

func mayBeRunning(id JobID, err error) error {
	return api.Errorf(api.Code_OUTCOME_UNKNOWN, "job %d may still be running; follow it with `waybill job wait %[1]d` (the wait ended with: %v)", id, err)
}

// callAnyNode makes a short call that is safe to repeat, at one node after another until one answers
// or ctx ends. It fails with UNAVAILABLE in that case, whether or not the call took effect.
func (db *DB) callAnyNode(ctx context.Context, call func(context.Context, grpc.ClientConnInterface) error) error {
	round := db.router.Round()
	return db.callNodes(ctx, func(ctx context.Context, _ int) (grpc.ClientConnInterface, error) { return round.NextWatched(ctx) }, call)
}

// callNodes is callAnyNode with a choice of the node for each try.
func (db *DB) callNodes(ctx context.Context, node func(context.Context, int) (grpc.ClientConnInterface, error), call func(context.Context, grpc.ClientConnInterface) error) error {
	const firstPatience, longestPatience = 3 * time.Second, 30 * time.Second
	for try := 0; ; try++ {
		limited, cancel := context.WithTimeout(ctx, min(firstPatience+time.Duration(try)*time.Second, longestPatience))
		conn, err := node(limited, try)
		if err == nil {
			err = call(limited, conn)
		}
		cancel()
		if err == nil {
			return nil
		}
		if try > 0 {
			err = noNews(err)
		}
		if !api.HasCode(err, api.Code_UNAVAILABLE) && !api.HasCode(err, api.Code_OUTCOME_UNKNOWN) {
			return api.AsError(err)
		}
		if db.router.Closed() || !route.Soon.Wait(ctx, try+1) {
			return api.Errorf(api.Code_UNAVAILABLE, "the call did not succeed in time: %v", api.AsError(err))
		}
	}
}
