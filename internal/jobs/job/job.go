// Package job runs work that must outlive the call, and the node, that started it.
//
// Each job has a record in a system table. One further row, the roster, lists the unfinished jobs
// with their owners' claims, so that finding abandoned work is a few point reads however many jobs have
// finished. An owner renews its claims every second, in a row of its own that nothing else waits for, and
// another node adopts a job whose claim has lapsed, or whose owner does not answer while requests wait for it. Every change to a record checks the claim in the same
// transaction, which fences the old owner. Time decides only when a job is adopted, and it is that of the
// rows' holder, which one node's wrong clock cannot move.
//
// The old owner may go on running for a while, so whatever a [Runner] does outside its record must be
// safe to repeat, and safe to do late.
package job

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// Runner does the work of one kind of job.
type Runner interface {
	// Run does the work, or goes on with it from the handle's checkpoint. It returns the kind's
	// result message. An error fails the job, unless it comes from [Hold].
	Run(ctx context.Context, h *Handle) (result []byte, err error)
	// Undo removes what a failed or cancelled job left behind. It is called until it returns nil,
	// ErrTookEffect or a [Partial].
	Undo(ctx context.Context, h *Handle) error
}

// ErrTookEffect is how Undo says that it is too late. The job can then no longer be cancelled, and
// Run is called until it succeeds, unless the runner is a [Quitter].
var ErrTookEffect = errors.New("the job has taken effect")

// Quitter is a Runner whose jobs may be left unfinished after they have taken effect.
type Quitter interface {
	// Quit is called once Run has kept failing for such a job. It returns a [Partial], or else is called again.
	Quit(ctx context.Context, h *Handle, failure error) error
}

type holdError struct{ limit time.Duration }

func (holdError) Error() string { return "the job waits for a decision" }

// Hold is returned by Run, with a result, to leave the job waiting with no owner. Run is called again
// after [Manager.Release]. A job that is still held after limit fails.
func Hold(limit time.Duration) error { return holdError{limit} }

type partialError struct{ reason *api.Error }

func (e partialError) Error() string { return e.reason.Error() }
func (e partialError) Unwrap() error { return e.reason }

// Partial is returned by Run or Undo for work that has taken effect, or may have, and can be neither finished nor undone. The job
// fails with OUTCOME_UNKNOWN.
func Partial(reason string) error {
	return partialError{&api.Error{Code: api.Code_OUTCOME_UNKNOWN, Message: printable(reason)}}
}

// Request describes a new job.
type Request struct {
	// ID comes from api.NewJobID.
	ID   uint64
	Kind string
	// Description is shown to users.
	Description string
	// Spec is for the runner. It must hold no secret.
	Spec []byte
	// Author is the caller, by default.
	Author string
	// Decide, if it is set, runs in the transaction that creates the job, which its error prevents. A node may be paused
	// at any time, so only that transaction can tell that the job is still wanted.
	Decide func(*kv.Tx) error
}

// Handle is a runner's access to its job, for as long as this node owns it.
type Handle struct {
	table     *table
	runner    Runner
	id, token uint64
	inherited bool
	passed    bool
	since     time.Time
	interrupt chan struct{}
	disown    context.CancelFunc
	record    atomic.Pointer[wire.JobRecord]
	tracker   *tracker
	soleCopy  atomic.Bool
	renewNow  chan<- struct{}
}

// ID returns the job's ID.
func (h *Handle) ID() uint64 { return h.id }

// Author returns the name of whoever started the job, if any.
func (h *Handle) Author() string { return h.record.Load().Job.Author }

// Spec returns what the job was submitted with.
func (h *Handle) Spec() []byte { return h.record.Load().Spec }

// Inherited reports whether the job had an earlier owner.
func (h *Handle) Inherited() bool { return h.inherited }

// Failure returns why the job is being undone, or nil.
func (h *Handle) Failure() *api.Error { return h.record.Load().Job.Error }

// Irrevocable reports whether Undo has said that the job has taken effect.
func (h *Handle) Irrevocable() bool { return h.record.Load().Irrevocable }

// Released reports whether the job was told not to hold.
func (h *Handle) Released() bool { return h.record.Load().Released }

// Checkpoint returns what was last saved, by any owner, or nil.
func (h *Handle) Checkpoint() []byte { return h.record.Load().Checkpoint }

// Save durably replaces the checkpoint. It fails if another node has adopted the job.
func (h *Handle) Save(ctx context.Context, checkpoint []byte) error {
	return h.save(ctx, checkpoint, time.Since(h.since) >= steadyAfter)
}

func (h *Handle) save(ctx context.Context, checkpoint []byte, steady bool) error {
	return h.persist(ctx, func() (*wire.JobRecord, error) { return h.table.save(ctx, h.id, h.token, checkpoint, steady) })
}

// SetSoleCopy says whether the job needs something that only this process has. While it does, no other node could
// finish it, so they wait out a pause of this one.
func (h *Handle) SetSoleCopy(sole bool) {
	if h.soleCopy.Swap(sole) != sole {
		pace.Signal(h.renewNow)
	}
}

// persistence spaces the attempts at a write that must not be given up.
var persistence = retry.Policy{First: 50 * time.Millisecond, Max: 500 * time.Millisecond}

var errDisowned = errors.New("another node has adopted the job")

// change edits the job if this handle still owns it. The edit must be safe to apply twice.
func (h *Handle) change(ctx context.Context, edit func(*state)) error {
	return h.persist(ctx, func() (*wire.JobRecord, error) {
		s, err := h.table.change(ctx, h.id, func(_ *kv.Tx, s *state) error {
			if s.claim.GetToken() != h.token {
				return errDisowned
			}
			edit(s)
			return nil
		})
		if err != nil {
			return nil, err
		}
		return s.record, nil
	})
}

// persist keeps trying a write of the record through any failure but the loss of the job.
func (h *Handle) persist(ctx context.Context, write func() (*wire.JobRecord, error)) error {
	transient := func(err error) bool { return !errors.Is(err, errDisowned) && !api.HasCode(err, api.Code_INVALID) }
	return persistence.Do(ctx, transient, func() error {
		record, err := write()
		if err == nil {
			h.record.Store(record)
		} else if errors.Is(err, errDisowned) {
			probeFenced.Hit()
			h.disown()
		}
		return err
	})
}
