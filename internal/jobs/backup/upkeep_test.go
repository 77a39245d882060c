package backup_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// B9: the node has read the schedule, and was then paused.
func TestNoExpiryStartsAfterItsScheduleIsRemoved(t *testing.T) {
	const keep = time.Millisecond
	db := servertest.Start(t, 1).KV(0)
	jobs := job.New(job.Config{DB: db})
	defer jobs.Close()
	service := backup.New(backup.Config{DB: db, Jobs: jobs, Protocol: ingest.New(db, ingest.Limits{}), Blobs: blobtest.NewMemory().Open, Logger: slog.New(slog.DiscardHandler)})
	require.Eventually(t, func() bool { return db.Router().Steady(keep) > uint64(keep) }, servertest.Patience, 10*time.Millisecond)
	seen := &wire.ScheduleRow{Schedule: &api.BackupSchedule{Url: "s3://test/chain", Keep: int64(keep)}, Upkeep: &api.Job{Id: api.NewJobID(), Kind: "expiry"}}
	require.ErrorContains(t, service.StartUpkeep(t.Context(), seen), "schedule has changed")
	_, err := jobs.Get(t.Context(), seen.Upkeep.Id)
	require.True(t, api.HasCode(err, api.Code_NOT_FOUND), err)
}
