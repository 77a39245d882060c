package admin

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/jobs/backup"
)

func TestEachTroubleOfABackupIsOneProblem(t *testing.T) {
	failure := &api.Error{Message: "the storage is full"}
	for want, b := range map[string]*backup.Health{
		"is damaged: a file is gone":       {End: 1, Damage: errors.New("a file is gone")},
		"are failing: the storage is full": {End: 1, Schedule: &api.BackupSchedule{Failure: failure, Overdue: true}},
		"overdue: it is 1h0m0s old":        {End: 1, Schedule: &api.BackupSchedule{Overdue: true}},
		"The first scheduled backup":       {Schedule: &api.BackupSchedule{Overdue: true}},
		"cannot compact or expire":         {End: 1, Schedule: &api.BackupSchedule{UpkeepFailure: failure}},
	} {
		f := healthy()
		f.backups, f.now = []*backup.Health{b}, hlc.Add(1, time.Hour)
		problems := f.judge().Problems
		require.Len(t, problems, 1)
		require.Contains(t, problems[0], want)
	}
}
