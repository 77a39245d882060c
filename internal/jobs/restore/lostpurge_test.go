package restore_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// I9.
func TestPurgesWhoseEndsWereLostDeleteNothing(t *testing.T) {
	c := seeded(t, 3)
	all, before := waybill.Between("", "~"), c.scan("")
	schedule := waybill.PurgeSchedule{Span: waybill.Prefix("~"), OlderThan: time.Hour}
	suspended := func() bool {
		list, err := c.db.PurgeSchedules(c.patience())
		require.NoError(t, err)
		problems, _ := c.health()
		require.Equal(t, list[0].Suspended, strings.Contains(problems, "are suspended"), problems)
		return list[0].Suspended
	}
	require.NoError(t, c.db.SetPurgeSchedule(c.patience(), schedule))
	held, err := c.db.Purge(c.patience(), all, waybill.PurgeOptions{Hold: true})
	require.NoError(t, err)
	require.NotZero(t, held.Deleted)
	lose := c.lag(2)
	require.NoError(t, c.db.AbortImport(c.patience(), held.Job))
	require.NoError(t, failureOf(c.db.RemovePurgeSchedule(c.patience(), schedule.Span)))

	lose()
	require.ErrorIs(t, failureOf(c.db.CommitImport(c.patience(), held.Job)), waybill.ErrRefused)
	require.Equal(t, before, c.scan(""))
	require.True(t, suspended())
	require.NoError(t, c.db.SetPurgeSchedule(c.patience(), schedule))
	require.False(t, suspended())
}
