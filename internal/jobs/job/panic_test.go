package job_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func TestJobThatPanicsFailsOrIsParked(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1)
	var mended atomic.Bool
	m := manager(t, c, runner{
		run: func(context.Context, *job.Handle) ([]byte, error) { panic("in Run") },
		undo: func() error {
			if !mended.Load() {
				panic("in Undo")
			}
			return nil
		},
	})
	id := submit(t, m)
	db, err := waybill.Open(t.Context(), c.Endpoints())
	require.NoError(t, err)
	defer db.Close()
	_, err = db.WaitJob(t.Context(), waybill.JobID(id), nil)
	require.ErrorIs(t, err, waybill.ErrOutcomeUnknown)
	require.ErrorContains(t, err, "parked")
	status, err := db.Status(t.Context())
	require.NoError(t, err)
	require.Regexp(t, `Job \d+ \(test\) is parked`, status.Notes)

	mended.Store(true)
	_, err = m.Cancel(t.Context(), id)
	require.NoError(t, err)
	j := await(t, m, id)
	require.Equal(t, api.Job_FAILED, j.State)
	require.Contains(t, j.Error.Message, "in Run")
}

func TestOwnerThatIsStoppedOrPausedDoesNotCountAgainstItsJob(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1)
	began, resumed := make(chan struct{}), make(chan struct{})
	paused := manager(t, c, runner{run: func(context.Context, *job.Handle) ([]byte, error) {
		<-resumed
		return nil, nil
	}})
	id := submit(t, paused)
	lost := func() uint32 {
		record, err := job.Record(t.Context(), c.KV(0), id)
		require.NoError(t, err)
		return record.OwnersLost
	}
	adopt := func() *job.Manager {
		heir := manager(t, c, runner{run: func(ctx context.Context, _ *job.Handle) ([]byte, error) {
			began <- struct{}{}
			<-ctx.Done()
			return nil, nil
		}})
		heir.Start()
		<-began
		require.EqualValues(t, 1, lost())
		return heir
	}
	heir := adopt()
	close(resumed)
	require.Eventually(t, func() bool { return lost() == 0 }, servertest.Patience, 20*time.Millisecond)
	heir.Close()
	adopt().Close()
	require.Zero(t, lost())
}
