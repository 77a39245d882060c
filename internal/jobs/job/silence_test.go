package job_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

const firstSilence = 20 * time.Millisecond

// impatientPair starts the managers of two nodes, and returns the first.
func impatientPair(t *testing.T, r runner) (first *job.Manager) {
	c := servertest.Start(t, 1)
	for _, node := range []uint32{102, 101} {
		first = job.New(job.Config{DB: c.KV(0), Node: node, Limits: job.Limits{Silence: firstSilence}})
		first.Register(kind, r)
		first.Start()
		t.Cleanup(first.Close)
	}
	return first
}

func TestJobLeavesAnOwnerOnWhichItHangs(t *testing.T) {
	t.Parallel()
	for step, want := range map[string]api.Job_State{"run": api.Job_SUCCEEDED, "undo": api.Job_FAILED} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			var hung atomic.Bool
			hangOnce := func() error {
				if !hung.Swap(true) {
					<-t.Context().Done()
					return t.Context().Err()
				}
				return nil
			}
			m := impatientPair(t, runner{undo: hangOnce, run: func(context.Context, *job.Handle) ([]byte, error) {
				if step == "undo" {
					return nil, api.Errorf(api.Code_INVALID, "bad input")
				}
				return nil, hangOnce()
			}})
			require.Equal(t, want, await(t, m, submit(t, m)).State)
		})
	}
}

func TestLongStepEndsHoweverOftenItsJobIsPassedOn(t *testing.T) {
	t.Parallel()
	m := impatientPair(t, runner{run: func(ctx context.Context, _ *job.Handle) ([]byte, error) {
		pace.Sleep(ctx, 64*firstSilence)
		return nil, ctx.Err()
	}})
	j := await(t, m, submit(t, m))
	require.Equal(t, api.Job_SUCCEEDED, j.State, j.Error)
}
