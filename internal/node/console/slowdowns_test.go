package console

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/node/monitor"
)

func TestAFewRequestsToAnIdleClusterAreNoCause(t *testing.T) {
	causesWith := func(calls uint32) []string {
		h := &lastHour{callers: map[string][]float64{}}
		h.place(&wire.HourResponse{Callers: []string{"admin"}, Steps: []*wire.HourStep{
			{LengthMs: 10_000, ReadP99Us: 400},
			{LengthMs: 10_000, ReadP99Us: 90_000, Callers: []uint32{0}, Calls: []uint32{calls}},
			{LengthMs: 10_000, ReadP99Us: 400},
		}})
		return h.slowdowns(monitor.Steps)[0].Causes
	}
	require.Empty(t, causesWith(31))
	require.Equal(t, []string{"Caller admin made up to 3,100 requests a second, and usually makes 0."}, causesWith(31_000))
}

func TestACancelledJobIsDescribedInASentence(t *testing.T) {
	require.Contains(t, describeJob(&api.Job{State: api.Job_CANCELLED}), "and was cancelled at")
}
