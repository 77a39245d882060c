package console

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/node/monitor"
	"github.com/tallowmere/waybill/test/known"
)

// Four callers each make about 130 requests a second, and a node keeps the three busiest of each step.
func TestASteadyCallerIsNoCause(t *testing.T) {
	if known.Issue(t, "The console's Latency page can blame the wrong cause or time", "Caller d made up to 131 requests a second, and usually makes 0") {
		return
	}
	quiet := &wire.HourStep{LengthMs: 10_000, ReadP99Us: 400, Callers: []uint32{0, 1, 2}, Calls: []uint32{1300, 1300, 1300}}
	slow := &wire.HourStep{LengthMs: 10_000, ReadP99Us: 90_000, Callers: []uint32{3, 0, 1}, Calls: []uint32{1310, 1300, 1300}}
	h := &lastHour{callers: map[string][]float64{}}
	h.place(&wire.HourResponse{Callers: []string{"a", "b", "c", "d"}, Steps: []*wire.HourStep{quiet, slow, quiet}})
	require.Empty(t, h.slowdowns(monitor.Steps)[0].Causes)
}

// The node's step ended 6 s ago, and a pause of 3 s may have been its last part.
func TestASlowdownsTimesHoldItsPause(t *testing.T) {
	if known.Issue(t, "The console's Latency page can blame the wrong cause or time", "the slowdown ends before the pause began") {
		return
	}
	h := &lastHour{callers: map[string][]float64{}, now: hlc.Timestamp(time.Hour)}
	h.place(&wire.HourResponse{AgeMs: 6000, Steps: []*wire.HourStep{{LengthMs: 10_000, StalledMs: 3000, LongestStallMs: 3000}}})
	require.Greater(t, h.slowdowns(monitor.Steps)[0].To, h.now-hlc.Timestamp(9*time.Second), "the slowdown ends before the pause began")
}
