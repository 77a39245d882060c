package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/test/bubble"
)

// serveStep adds a step of 500 quick reads a second.
func serveStep(h *hour) {
	for range Step / Period {
		h.addPeriod(&wire.TrafficPeriod{LengthMs: 2000, Reads: Histogram{0, 1000}}, map[string]float64{"a": 1, "b": 900, "c": 90, "d": 9}, time.Millisecond)
	}
}

func TestAStallCountsForTheRequestsThatItHeldUp(t *testing.T) {
	var h hour
	serveStep(&h)
	for range 3 {
		h.noteStall(600 * time.Millisecond)
	}
	serveStep(&h)
	serveStep(&h)
	steps := h.report().Steps
	require.Len(t, steps, 3)
	require.InDelta(t, 580_000, steps[1].ReadP99Us, 60_000)
	require.Equal(t, []uint32{5000, 1800, 600, 0}, []uint32{steps[1].Reads, steps[1].StalledMs, steps[1].LongestStallMs, steps[1].CommitP99Us})
	require.Less(t, max(steps[0].ReadP99Us, steps[2].ReadP99Us), uint32(21))
}

func TestAnHourIsKeptWithItsBusiestCallers(t *testing.T) {
	var h hour
	for range Steps + 10 {
		serveStep(&h)
	}
	resp := h.report()
	require.Len(t, resp.Steps, Steps)
	require.Equal(t, []string{"b", "c", "d"}, resp.Callers)
	require.Equal(t, []uint32{4500, 450, 45}, resp.Steps[Steps-1].Calls)
	require.Less(t, resp.SizeVT(), 12_000)
}

func TestTimesDivideARequestsStay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var m Meter
		m.TimeSyncs(func() time.Duration { return 3 * time.Millisecond })
		stay := func(req *wire.Request) (times *wire.Times) {
			done := m.Watch(req, time.Millisecond, func(resp *wire.Response) { times = resp.Times })
			time.Sleep(10 * time.Millisecond)
			done(&wire.Response{QueuedUs: 2000})
			return times
		}
		commit := &wire.Commit{Txn: &wire.Txn{Writes: []*wire.Write{{}}}}
		require.Equal(t, &wire.Times{QueueUs: 1000, LocksUs: 2000, DiskUs: 3000, ReplicationUs: 5000}, stay(&wire.Request{Timed: true, Commit: commit}))
		require.Equal(t, &wire.Times{QueueUs: 1000, LocksUs: 2000, ReadUs: 8000}, stay(&wire.Request{Timed: true, Get: &wire.Get{}}))
		require.Nil(t, stay(&wire.Request{Commit: commit}))
	})
}
