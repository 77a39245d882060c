package restore_test

import (
	"bytes"
	"context"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/node/server"
)

func TestScheduleGoesOnPastAParkedBackup(t *testing.T) {
	var poisoned atomic.Bool
	c := seeded(t, 1, func(cfg *server.Config) {
		open := cfg.Blobs
		cfg.Blobs = func(ctx context.Context, url string) (blob.Store, error) {
			if poisoned.Load() && bytes.Contains(debug.Stack(), []byte("job.execution.guarded")) {
				panic("in a job, and in its undoing")
			}
			return open(ctx, url)
		}
	})
	poisoned.Store(true)
	c.schedule(waybill.BackupSchedule{Every: time.Second, FullEvery: time.Hour})
	c.awaitProblem("is parked")

	poisoned.Store(false)
	c.eventually("later backups", func() bool { return len(c.catalog().Links()) > 1 })
	c.awaitProblem("")
	_, notes := c.health()
	require.Contains(t, notes, "is parked")
	c.requireLatest()
}
