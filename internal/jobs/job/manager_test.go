package job_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

const kind = "test"

type runner struct {
	run  func(context.Context, *job.Handle) ([]byte, error)
	undo func() error
}

func (r runner) Run(ctx context.Context, h *job.Handle) ([]byte, error) { return r.run(ctx, h) }
func (r runner) Undo(context.Context, *job.Handle) error                { return r.undo() }

// manager returns one that neither renews nor adopts until it is started, like a paused node's.
func manager(t *testing.T, c *servertest.Cluster, r runner) *job.Manager {
	m := job.New(job.Config{DB: c.KV(0), Node: 1})
	m.Register(kind, r)
	t.Cleanup(m.Close)
	return m
}

func submit(t *testing.T, m *job.Manager) uint64 {
	started, err := m.Submit(t.Context(), job.Request{ID: api.NewJobID(), Kind: kind})
	require.NoError(t, err)
	return started.Id
}

func await(t *testing.T, m *job.Manager, id uint64) *api.Job {
	ctx, cancel := context.WithTimeout(t.Context(), servertest.Patience)
	defer cancel()
	for {
		j, err := m.GetJob(ctx, &api.GetJobRequest{Id: id, Wait: true})
		require.NoError(t, err)
		if j.State != api.Job_RUNNING {
			return j
		}
	}
}

func TestPausedOwnersJobIsAdoptedAndItsWritesAreFenced(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1)
	saved, adopted, late := make(chan error), make(chan struct{}), make(chan error, 1)
	paused := manager(t, c, runner{run: func(ctx context.Context, h *job.Handle) ([]byte, error) {
		saved <- h.Save(ctx, []byte("halfway"))
		<-adopted
		late <- h.Save(ctx, []byte("stale"))
		return []byte("stale"), nil
	}})
	id := submit(t, paused)
	require.NoError(t, <-saved)

	heir := manager(t, c, runner{run: func(_ context.Context, h *job.Handle) ([]byte, error) {
		close(adopted)
		if <-late == nil {
			return nil, errors.New("the old owner could still save")
		}
		paused.Close()
		return h.Checkpoint(), nil
	}})
	heir.Start()
	j := await(t, heir, id)
	require.Equal(t, api.Job_SUCCEEDED, j.State, j.Error)
	require.Equal(t, "halfway", string(j.Result))

	unfinished, err := heir.Unfinished(t.Context())
	require.NoError(t, err)
	require.Empty(t, unfinished)
}

func TestCancelAtAnotherNodeInterruptsAndUndoes(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1)
	var undos atomic.Int32
	owner := manager(t, c, runner{
		run: func(ctx context.Context, h *job.Handle) ([]byte, error) {
			h.Report("working", 1, 2, "rows")
			<-ctx.Done()
			return nil, ctx.Err()
		},
		undo: func() error {
			if undos.Add(1) == 1 {
				return errors.New("not yet")
			}
			return nil
		},
	})
	owner.Start()
	id := submit(t, owner)
	other := manager(t, c, runner{})
	require.Eventually(t, func() bool {
		j, err := other.Get(t.Context(), id)
		return err == nil && j.Progress.GetTotal() == 2
	}, servertest.Patience, 20*time.Millisecond)

	_, err := other.Cancel(t.Context(), id)
	require.NoError(t, err)
	require.Equal(t, api.Job_CANCELLED, await(t, other, id).State)
	require.EqualValues(t, 2, undos.Load())
}

func TestJobThatTookEffectSucceedsDespiteFailures(t *testing.T) {
	t.Parallel()
	var runs atomic.Int32
	m := manager(t, servertest.Start(t, 1), runner{
		run: func(context.Context, *job.Handle) ([]byte, error) {
			if runs.Add(1) < 3 {
				return nil, errors.New("lost reply")
			}
			return []byte("done"), nil
		},
		undo: func() error { return job.ErrTookEffect },
	})
	j := await(t, m, submit(t, m))
	require.Equal(t, api.Job_SUCCEEDED, j.State)
	require.Nil(t, j.Error)
}

func TestExpiredHoldIsUndone(t *testing.T) {
	t.Parallel()
	var undone atomic.Bool
	m := manager(t, servertest.Start(t, 1), runner{
		run: func(context.Context, *job.Handle) ([]byte, error) { return nil, job.Hold(time.Millisecond) },
		undo: func() error {
			undone.Store(true)
			return nil
		},
	})
	id := submit(t, m)
	require.Equal(t, api.Job_HELD, await(t, m, id).State)
	m.Start()
	require.Eventually(t, undone.Load, servertest.Patience, 20*time.Millisecond)
	require.Equal(t, api.Job_FAILED, await(t, m, id).State)
}

func TestNodeWithItsClockAheadClaimsNoJobForLong(t *testing.T) {
	t.Parallel()
	var ahead atomic.Int64
	c := servertest.Start(t, 3, func(cfg *server.Config) {
		if cfg.Listener.Addr().String() == cfg.Join[2] {
			cfg.Wall = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
		}
	})
	ahead.Store(int64(time.Hour))
	skewed := job.New(job.Config{DB: c.KV(2), Node: 3})
	skewed.Register(kind, runner{run: func(ctx context.Context, _ *job.Handle) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}})
	id := submit(t, skewed)
	skewed.Close()

	heir := manager(t, c, runner{run: func(context.Context, *job.Handle) ([]byte, error) { return nil, nil }})
	heir.Start()
	require.Equal(t, api.Job_SUCCEEDED, await(t, heir, id).State)
}

func TestChangesThatShareATransactionKeepTheirOwnOutcomes(t *testing.T) {
	t.Parallel()
	m := manager(t, servertest.Start(t, 1), runner{
		run:  func(context.Context, *job.Handle) ([]byte, error) { return nil, job.Hold(time.Hour) },
		undo: func() error { return nil },
	})
	const jobs, limit = 300, 256
	var started, refused, reused atomic.Int32
	var calls sync.WaitGroup
	for i := range uint64(2 * jobs) {
		calls.Go(func() {
			switch _, err := m.Submit(t.Context(), job.Request{ID: 1 + i/2, Kind: kind, Spec: []byte{byte(i % 2)}}); {
			case err == nil:
				started.Add(1)
			case api.HasCode(err, api.Code_ID_REUSED):
				reused.Add(1)
			case api.HasCode(err, api.Code_OVERLOADED):
				refused.Add(1)
			}
		})
	}
	calls.Wait()
	require.Equal(t, []int32{limit, limit, 2 * (jobs - limit)}, []int32{started.Load(), reused.Load(), refused.Load()})
	unfinished, err := m.Unfinished(t.Context())
	require.NoError(t, err)
	require.Len(t, unfinished, limit)
}
