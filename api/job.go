package api

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

const jobIDRandomBits = 22

// JobsKeptFor is how long a cluster keeps a finished import or restore at least.
const JobsKeptFor = 400 * 24 * time.Hour

// NewJobID returns an ID for a new job. IDs sort by the time at which they were made.
func NewJobID() uint64 {
	return uint64(time.Now().UnixMilli())<<jobIDRandomBits | rand.Uint64N(1<<jobIDRandomBits)
}

// JobIDTime returns when an ID of [NewJobID] was made.
func JobIDTime(id uint64) time.Time { return time.UnixMilli(int64(id >> jobIDRandomBits)) }

// Name returns the state as users see it, such as "running".
func (s Job_State) Name() string { return strings.ToLower(s.String()) }

// Finished reports whether the state is one that never changes.
func (s Job_State) Finished() bool { return s != Job_RUNNING && s != Job_HELD }

// The phases of an import, in order. From PhaseCommitting on, it no longer depends on any one node.
const (
	PhaseReading    = "reading"
	PhaseIngesting  = "ingesting"
	PhaseCommitting = "committing"
)

// PhaseAwaitingInput is that of an import whose streamed input was lost. Its caller should send it again, to the job's node.
const PhaseAwaitingInput = "waiting for its input"

// PhaseUndoing is that of any job that has failed or was cancelled, until its work is undone.
const PhaseUndoing = "undoing"

// KindImport is the Job.Kind of imports.
const KindImport = "import"

// KindBackup is the kind of a job that adds a link to a chain.
const KindBackup = "backup"

// KindStandby is that of the job with which a standby follows its backup.
const KindStandby = "standby"

// CheckKind refuses a job of any other kind.
func (j *Job) CheckKind(kind string) error {
	if j.Kind != kind {
		return Errorf(Code_REFUSED, "job %d is of kind %s, not %s", j.Id, j.Kind, kind)
	}
	return nil
}

// StallNote says where and why a job stands still.
func (j *Job) StallNote() string {
	p := j.Progress
	note := fmt.Sprintf("Job %d (%s) on node %d has made no progress for %s", j.Id, j.Kind, j.Node, time.Duration(p.GetStalledFor()).Round(time.Second))
	if p.GetPhase() != "" {
		note += fmt.Sprintf(", at the step %q", p.Phase)
	}
	if p.GetLastError() != nil {
		note += ": " + p.LastError.Message
	}
	return note + "."
}

// ParkedNote tells an operator what to do about a parked job.
func (j *Job) ParkedNote() string {
	return fmt.Sprintf("Job %d (%s) is parked, because it kept crashing: see the nodes' logs. Run 'waybill job cancel %[1]d' to try again to end it.", j.Id, j.Kind)
}

// ImportsHeldFor is how long an import may be held before it fails.
const ImportsHeldFor = 24 * time.Hour

// PhaseBlocked starts the phase of a job that a node of protocol 6 holds up. The reason follows.
const PhaseBlocked = "blocked: "

// RunHeader is the metadata with which GetJob's NOT_FOUND names the cluster's run. An order that has it begins its job in no other.
const RunHeader = "waybill-run"
