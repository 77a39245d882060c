package restore_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// B9, here and below.
func TestScheduleExpiresNothingAfterARecoveryUntilItIsSetAgain(t *testing.T) {
	c := seeded(t, 3)
	set := func(keep time.Duration) {
		_, err := c.db.SetBackupSchedule(c.patience(), waybill.BackupSchedule{URL: chainURL, Every: time.Hour, FullEvery: time.Hour, Keep: keep})
		require.NoError(t, err)
	}
	kept := func() time.Duration {
		schedules, err := c.db.BackupSchedules(c.patience())
		require.NoError(t, err)
		return schedules[0].Keep
	}
	told := func() bool {
		status, err := c.db.Status(c.patience())
		require.NoError(t, err)
		return strings.Contains(fmt.Sprint(status.Notes), "expires nothing")
	}
	set(24 * time.Hour)
	lose := c.lag(2)
	set(1000 * time.Hour)

	lose()
	c.eventually("a schedule that keeps all", func() bool { return kept() == 0 })
	require.True(t, told())
	set(1000 * time.Hour)
	servertest.Never(t, func() bool { return kept() == 0 }, 2*time.Second, 200*time.Millisecond)
	require.False(t, told())
}

func TestExpiryWhoseCancelWasLostDeletesNothing(t *testing.T) {
	c := seeded(t, 3)
	c.backUp()
	first := c.now("in the first chain")
	c.backUp()
	full, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Full: true})
	require.NoError(t, err)
	reading := c.gate(1, func(call blobtest.Call) bool { return call.Op == blobtest.OpList })
	id, err := c.db.StartExpiry(t.Context(), chainURL, waybill.ExpireOptions{Before: full.End, Apply: true})
	require.NoError(t, err)
	reading.await(t)
	lose := c.lag(2)
	c.cancel(id)
	reading.open()

	lose()
	_, err = c.db.WaitExpiry(c.patience(), id, nil)
	require.ErrorContains(t, err, "lost history")
	c.requireRestores(first)
}
