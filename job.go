package waybill

import (
	"context"
	"errors"
	"io"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/control"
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
	j, err := db.control.GetJob(ctx, uint64(id), false)
	if err != nil {
		return Job{}, err
	}
	return newJob(j), nil
}

// Jobs returns every job, oldest first.
func (db *DB) Jobs(ctx context.Context) ([]Job, error) {
	var jobs []Job
	err := db.control.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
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
	j, err := db.awaitJob(ctx, id, watch, control.Stopped)
	if err != nil {
		return Job{}, err
	}
	return newJob(j), nil
}

// CancelJob stops a job, and returns once its work is undone. For a job that has taken effect it
// changes nothing and fails with [ErrRefused]. If the undoing is stuck, it fails with [ErrOutcomeUnknown] and
// the reason, and the cluster goes on trying.
func (db *DB) CancelJob(ctx context.Context, id JobID) (Job, error) {
	j, err := db.control.CancelJob(ctx, uint64(id))
	if j == nil {
		return Job{}, err
	}
	return newJob(j), err
}

func (db *DB) awaitJob(ctx context.Context, id JobID, watch func(Job), enough func(*api.Job) bool) (*api.Job, error) {
	return db.control.AwaitJob(ctx, uint64(id), watcher(watch), enough)
}

func (db *DB) jobResult(ctx context.Context, id JobID, watch func(Job), into proto.Message) error {
	return db.control.JobResult(ctx, uint64(id), watcher(watch), into)
}

func watcher(watch func(Job)) func(*api.Job) {
	if watch == nil {
		return nil
	}
	return func(j *api.Job) { watch(newJob(j)) }
}
