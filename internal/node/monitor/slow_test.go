package monitor

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/test/bubble"
)

func TestSlowRequestsOfAPeriodMakeOneLine(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var m Meter
		var log strings.Builder
		s := New(Config{Meter: &m, Logger: slog.New(slog.NewTextHandler(&log, nil))})
		for _, held := range []time.Duration{time.Second, 3 * time.Second, 0} {
			done := m.Watch(&wire.Request{Key: keys.User([]byte("a\nb")), Get: &wire.Get{}}, 100*time.Millisecond, func(*wire.Response) {})
			time.Sleep(held)
			done(&wire.Response{QueuedUs: 1e6})
		}
		s.endPeriod(Period)
		s.endPeriod(Period)
		require.Equal(t, 1, strings.Count(log.String(), "\n"))
		require.Contains(t, log.String(), `count=2 kind=get key="a\nb" took=3.1s queued_at_node=100ms behind_transactions=1s in_range=2s`)
	})
}

func TestSampleOfManyCallsGivesTheirRate(t *testing.T) {
	var m Meter
	s := New(Config{Meter: &m})
	const calls, together = 200_000, 20
	for range topPeriods + 1 {
		for range calls / together {
			if i, weight := m.Pick(together); weight > 0 {
				m.CountCall("billing", weight, [][]byte{keys.User([]byte{byte(min(i, 10))})}, nil)
			}
		}
		s.endPeriod(Period)
	}
	top, err := s.Busiest(t.Context(), nil)
	require.NoError(t, err)
	require.InEpsilon(t, calls/Period.Seconds(), top.Callers[0].RequestsPerS, 0.15)
	require.Equal(t, []byte{10}, top.Keys[0].Key)
	require.InEpsilon(t, calls/Period.Seconds()/2, top.Keys[0].ReadsPerS, 0.15)
}
