package restore_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

func TestScheduleKeepsUpWithWritesOfFourTimesTheBackupRate(t *testing.T) {
	t.Parallel()
	const every, rate, writesPerS = 5 * time.Second, 64 << 10, 100
	c := start(t, 1, blobtest.NewMemory().Faulty, usualLimits)
	_, err := c.db.SetSetting(t.Context(), "backup_rate", fmt.Sprint(rate))
	require.NoError(t, err)
	c.backUp()
	c.schedule(waybill.BackupSchedule{Every: every, FullEvery: time.Hour})
	value := []byte(strings.Repeat("v", 4*rate*cores.Available()/writesPerS))
	for i := range 30 * writesPerS {
		_, err := c.db.Put(t.Context(), fmt.Append(nil, "k/", i), value)
		require.NoError(t, err)
		time.Sleep(time.Second / writesPerS)
		if i%writesPerS == 0 {
			schedules, err := c.db.BackupSchedules(t.Context())
			require.NoError(t, err)
			require.Less(t, time.Since(hlc.Time(uint64(schedules[0].Covered))), 2*every)
		}
	}
}
