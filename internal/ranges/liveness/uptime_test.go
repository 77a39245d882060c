package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

func TestLongOutageOutlastsALoopOfCrashes(t *testing.T) {
	identity := &wire.LivenessNote{Incarnation: 1, Uptimes: []*wire.Uptime{{From: 100, Until: 200}}}
	var u uptimes
	for i := range uint64(2 * maxLineage) {
		u = newUptimes(identity, &wire.LivenessNote{Began: 1000 + 10*i, Bound: 1005 + 10*i})
		identity.Uptimes = u.earlier
	}
	u.observe(instant{wall: hlc.Timestamp(time.Hour)})
	require.Len(t, u.earlier, maxLineage)
	require.Equal(t, wire.Uptime_UNMADE, u.at(50))
	require.Equal(t, wire.Uptime_DOWN, u.at(500))
	for i := range uint64(2 * maxLineage) {
		require.Equal(t, wire.Uptime_UP, u.at(1003+10*i))
	}
}

func TestClockThatWasAheadAtTheStartMakesNoOutage(t *testing.T) {
	const start = hlc.Timestamp(time.Hour)
	u := newUptimes(&wire.LivenessNote{Incarnation: 1}, &wire.LivenessNote{Bound: start / 2})
	u.observe(instant{wall: 2 * start})
	u.observe(instant{wall: hlc.Add(start, time.Minute), mono: time.Minute})
	require.Equal(t, wire.Uptime_UP, u.at(start))
	require.Equal(t, wire.Uptime_DOWN, u.at(hlc.Add(start, -time.Second)))
}
