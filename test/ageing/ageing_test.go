package ageing

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

const day = 24 * time.Hour

// scene is one node, whose clock is ahead by the time that has been skipped.
type scene struct {
	*testing.T
	ctx     context.Context
	cluster *servertest.Cluster
	db      *waybill.DB
	skipped atomic.Int64
}

func newScene(t *testing.T) *scene {
	t.Parallel()
	s := &scene{T: t}
	cluster := servertest.Start(t, 1, func(cfg *server.Config) {
		cfg.Limits.SteadyTime = time.Second
		cfg.Wall = func() time.Time { return time.Now().Round(0).Add(time.Duration(s.skipped.Load())) }
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*servertest.Patience)
	t.Cleanup(cancel)
	db, err := waybill.Open(ctx, cluster.Endpoints())
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	s.ctx, s.cluster, s.db = ctx, cluster, db
	return s
}

// skipTo starts the node again at a later time, and gives its maintenance a few cycles.
func (s *scene) skipTo(age time.Duration) {
	s.cluster.Stop(0)
	s.skipped.Store(int64(age))
	s.cluster.Restart(0)
	s.runTo(age)
}

// runTo is skipTo with no stop, which would end an undecided import by itself (I9).
func (s *scene) runTo(age time.Duration) {
	s.skipped.Store(int64(age))
	s.exec(waybill.NewTxn().Put([]byte("today"), nil))
	time.Sleep(3 * time.Second)
}

func (s *scene) exec(txn *waybill.Txn) waybill.Result {
	result, err := s.db.Exec(s.ctx, txn)
	require.NoError(s, err)
	return result
}

func (s *scene) eventually(what string, done func() bool) {
	require.Eventually(s, done, servertest.Patience, 100*time.Millisecond, what)
}

func add() *waybill.Txn { return waybill.NewTxn().Add([]byte("n"), 1) }

func TestAHeldImportAbortsItselfAfterADay(t *testing.T) {
	s := newScene(t)
	held, err := s.db.ImportRows(s.ctx, func(yield func(waybill.Row, error) bool) {
		yield(waybill.Row{Key: []byte("k"), Value: []byte("v")}, nil)
	}, waybill.ImportOptions{Hold: true})
	require.NoError(t, err)
	is := func(state waybill.JobState) bool {
		job, err := s.db.Job(s.ctx, held.Job)
		return err == nil && job.State == state
	}
	s.runTo(day - 5*time.Minute)
	require.True(t, is(waybill.JobHeld))
	s.runTo(day + 5*time.Minute)
	s.eventually("the import fails", func() bool { return is(waybill.JobFailed) })
	job, err := s.db.Job(s.ctx, held.Job)
	require.NoError(t, err)
	require.ErrorContains(t, job.Err, "held for too long")
	_, err = s.db.Get(s.ctx, []byte("k"))
	require.ErrorIs(t, err, waybill.ErrNotFound)
}

func TestAChainHoldsItsHistoryForSevenDays(t *testing.T) {
	s := newScene(t)
	endpoint, _ := s3test.Serve(t)
	url := "s3://backups/ageing?endpoint=" + endpoint
	_, err := s.db.Backup(s.ctx, url, waybill.BackupOptions{})
	require.NoError(t, err)
	first := s.exec(add())
	s.exec(add())
	s.skipTo(7*day - time.Hour)
	_, err = s.db.Backup(s.ctx, url, waybill.BackupOptions{})
	require.NoError(t, err)
	archive, err := waybill.OpenArchive(s.ctx, url)
	require.NoError(t, err)
	row, err := archive.Get(s.ctx, first.Timestamp, []byte("n"))
	require.NoError(t, err)
	require.Equal(t, "1", string(row.Value))

	first = s.exec(add())
	s.exec(add())
	s.skipTo(17 * day)
	s.eventually("the hold ends", func() bool {
		_, err := s.db.AsOf(first.Timestamp).Get(s.ctx, []byte("n"))
		return errors.Is(err, waybill.ErrNotCovered)
	})
	_, err = s.db.Backup(s.ctx, url, waybill.BackupOptions{})
	require.ErrorIs(t, err, waybill.ErrNotCovered)
}
