package ageing

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
)

// The commit that waits longest comes just after a link's end, and is published with the next link.
func TestACommitIsInALinkWithinTheSchedulesInterval(t *testing.T) {
	const every = 5 * time.Second
	s := newScene(t)
	endpoint, _ := s3test.Serve(t)
	url := "s3://backups/often?endpoint=" + endpoint
	_, err := s.db.SetBackupSchedule(s.ctx, waybill.BackupSchedule{URL: url, Every: every, FullEvery: day})
	require.NoError(t, err)
	s.eventually("a backup is quick enough to be judged", func() bool {
		s.exec(add())
		jobs, err := s.db.Jobs(s.ctx)
		require.NoError(t, err)
		jobs = slices.DeleteFunc(jobs, func(job waybill.Job) bool { return job.Kind != "backup" || job.Finished == 0 })
		if len(jobs) < 2 {
			return false
		}
		slices.SortFunc(jobs, func(a, b waybill.Job) int { return cmp.Compare(a.Created, b.Created) })
		last := jobs[len(jobs)-1]
		link, err := s.db.WaitBackup(s.ctx, last.ID, nil)
		require.NoError(t, err)
		if time.Duration(last.Finished-last.Created) > every/10 {
			return false
		}
		require.LessOrEqual(t, time.Duration(last.Finished-link.Start), every)
		return true
	})
}
