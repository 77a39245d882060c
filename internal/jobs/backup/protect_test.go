package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

const day = hlc.Timestamp(24 * time.Hour)

// B8.
func TestHoldsCoverTheirOwnKeysForSevenDaysAtMost(t *testing.T) {
	checkpoint, err := (&wire.BackupCheckpoint{Draft: &chainpb.Manifest{Scope: chainpb.Spans(span.Set{between(2, 4)}), Start: 3 * day}}).MarshalVT()
	require.NoError(t, err)
	running := []*wire.JobRecord{{Job: &api.Job{Created: 10 * day}, Checkpoint: checkpoint}, {Job: &api.Job{Created: 10 * day}}}
	chains := map[string]*wire.Protection{"url": {Scope: chainpb.Spans(span.Set{between(0, 3)}), End: 8 * day}}
	for now, want := range map[hlc.Timestamp][3]hlc.Timestamp{
		11 * day: {8 * day, 3 * day, 10 * day},
		16 * day: {9 * day, 3 * day, 15 * day},
		18 * day: {11 * day, 11 * day, 17 * day},
	} {
		holds, err := newHolds(running, chains, now)
		require.NoError(t, err)
		for i, s := range []span.Span{between(0, 1), between(2, 3), between(4, 5)} {
			require.Equal(t, want[i], holds.Limit(s, now-day), "day %d, %v", now/day, s)
		}
	}
}

func TestScheduleKeepsItsRhythmThroughRetriesAndOutages(t *testing.T) {
	for now, want := range map[hlc.Timestamp]hlc.Timestamp{95: 100, 100: 110, 103: 110, 147: 150} {
		require.Equal(t, want, nextDue(100, 10, now))
	}
}
