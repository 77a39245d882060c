package job

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/jobs/dispatch"
)

// quitAfter is how long a [Quitter] goes on with a job that has taken effect and keeps failing.
const quitAfter = 30 * time.Second

// execution is one node's time as a job's owner.
type execution struct {
	*Handle
	log  *slog.Logger
	note func(*api.Job, string)
}

// heed acts on the job's claim as it now stands in the roster.
func (h *Handle) heed(c *wire.JobRoster_Claim) {
	if c.GetToken() != h.token {
		h.disown()
	} else if c.Interrupt {
		select {
		case h.interrupt <- struct{}{}:
		default:
		}
	}
}

// drive takes the job on until it is finished, held or no longer this node's.
func (t execution) drive(ctx context.Context) {
	defer t.disown()
	t.log.Info("job running")
	ctx = dispatch.WithLog(retry.Watch(ctx, t.tracker), t.log)
	var firstFailure time.Time
	for ctx.Err() == nil {
		step := t.run
		if t.record.Load().Job.Error != nil {
			step = t.undo
		}
		err := step(ctx)
		if panics.Caused(err) {
			err = t.change(ctx, (*state).park)
		}
		if err != nil && ctx.Err() == nil {
			t.tracker.Failed(err)
			t.log.Warn("job cannot finish yet", "error", err)
			if firstFailure = cmp.Or(firstFailure, time.Now()); time.Since(firstFailure) < quitAfter || !t.quit(ctx, err) {
				pace.Sleep(ctx, renewEvery)
			}
		}
		if job := t.record.Load().Job; job.Parked {
			t.log.Error("job parked")
			return
		} else if job.State != api.Job_RUNNING {
			t.log.Info("job "+job.State.Name(), "error", job.Error.GetMessage())
			t.note(job, job.State.Name())
			return
		}
	}
}

// run calls the runner and records what came of it. An error means that it must be called again.
func (t execution) run(ctx context.Context) error {
	result, err := t.runUntilInterrupted(ctx)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err == nil {
		return t.change(ctx, func(s *state) { s.succeed(result) })
	}
	if hold, ok := errors.AsType[holdError](err); ok {
		return t.change(ctx, func(s *state) { s.hold(result, hold.limit) })
	}
	if partial, ok := errors.AsType[partialError](err); ok {
		return t.change(ctx, func(s *state) { s.endInPart(partial) })
	}
	if pass, ok := errors.AsType[passError](err); ok {
		t.log.Warn("job passed on", "to", pass.heir, "error", err)
		err = t.change(ctx, func(s *state) { s.pass(pass.heir) })
		if err == nil && t.Failure() == nil {
			t.passed = true
			t.disown()
		}
		return err
	}
	if t.record.Load().Irrevocable {
		return err
	}
	return t.change(ctx, func(s *state) { s.fail(err) })
}

func (t execution) runUntilInterrupted(ctx context.Context) (result []byte, err error) {
	ctx, cancel := context.WithCancel(retry.LongWork(ctx))
	defer cancel()
	if !t.record.Load().Irrevocable {
		go func() {
			select {
			case <-t.interrupt:
				cancel()
			case <-ctx.Done():
			}
		}()
	}
	err = t.guarded(func() (err error) {
		result, err = t.runner.Run(ctx, t.Handle)
		return t.PassOrFail(ctx, err)
	})
	return result, err
}

// quit reports whether it has ended a job that can be neither finished nor undone.
func (t execution) quit(ctx context.Context, failure error) bool {
	quitter, may := t.runner.(Quitter)
	if !may || !t.Irrevocable() {
		return false
	}
	partial, quits := errors.AsType[partialError](t.guarded(func() error { return quitter.Quit(ctx, t.Handle, failure) }))
	return quits && t.change(ctx, func(s *state) { s.endInPart(partial) }) == nil
}

func (t execution) undo(ctx context.Context) error {
	t.Report(api.PhaseUndoing, 0, 0, "")
	switch err := t.guarded(func() error { return t.runner.Undo(ctx, t.Handle) }); {
	case err == nil:
		return t.change(ctx, (*state).undone)
	case errors.Is(err, ErrTookEffect):
		probeTookEffect.Hit()
		return t.change(ctx, (*state).tookEffect)
	case errors.As(err, new(partialError)):
		return t.change(ctx, func(s *state) { s.endInPart(err) })
	default:
		return err
	}
}
