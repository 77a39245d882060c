package holder

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

type granted struct{ cover lease.Cover }

func (g *granted) Cover() lease.Cover { return g.cover }

func (*granted) Renew(lease.Cover, time.Duration, hlc.Timestamp)      {}
func (*granted) Arrival(time.Duration, hlc.Timestamp) <-chan struct{} { return nil }

// rangeOf returns the state of a range with voters on the first three stores.
func rangeOf(id uint64, start, end string) *command.State {
	d := &wire.Descriptor{Id: id, Start: []byte(start), End: []byte(end), Generation: 1, NextSerial: 4}
	for store := range wire.StoreID(3) {
		d.Replicas = append(d.Replicas, &wire.Replica{Store: store + 1, Serial: store + 1})
	}
	return &command.State{Range: d}
}

// told says what a wait means for its call.
func told(w Wait) string {
	switch {
	case w.Unserved:
		return "ask elsewhere"
	case w.Pending():
		return "wait"
	}
	return "serve"
}

// L4, L7, L8, L9, R5: the life of one lease, which began at a floor of 100.
func TestGateServesOnlyWhatTheLeaseCovers(t *testing.T) {
	support := &granted{lease.Cover{Until: time.Second, Ceiling: 1000}}
	g := gate{start: 100, highWater: lease.HighWaterFrom(100)}
	g.open(rangeOf(7, "uc", "up"), support)
	get := &wire.Request{Key: []byte("um")}
	frozen := rangeOf(7, "uc", "uk")
	frozen.FrozenFor = 3
	for _, step := range []struct {
		what string
		do   func()
		req  *wire.Request
		now  hlc.Timestamp
		mono time.Duration
		want string
	}{
		{what: "before the clock has passed the floor", req: get, now: 99, want: "wait"},
		{what: "after that", req: get, now: 100, want: "serve"},
		{what: "a key past the end", req: &wire.Request{Key: []byte("up")}, now: 200, want: "wait"},
		{what: "a reverse scan from the end", req: &wire.Request{Key: []byte("ua"), End: []byte("up"), Scan: &wire.Scan{Reverse: true}}, now: 200, want: "serve"},
		{what: "a reverse scan from the start", req: &wire.Request{Key: []byte("ua"), End: []byte("uc"), Scan: &wire.Scan{Reverse: true}}, now: 200, want: "wait"},
		{what: "above the ceiling", req: get, now: 1001, want: "ask elsewhere"},
		{what: "with the next write above it", do: func() { g.highWater.Record(1000) }, req: get, now: 200, want: "ask elsewhere"},
		{what: "with a new grant", do: func() { support.cover.Ceiling = 5000 }, req: get, now: 1001, want: "serve"},
		{what: "once that has run out", req: get, now: 1001, mono: time.Second, want: "ask elsewhere"},
		{what: "paused", do: func() { g.pause = &proposal{} }, req: get, now: 1001, want: "wait"},
		{what: "paused with no support", req: get, now: 1001, mono: time.Second, want: "ask elsewhere"},
		{what: "after a split", do: func() { g.pause = nil; g.open(rangeOf(7, "uc", "uk"), support) }, req: get, now: 1001, want: "wait"},
		{what: "frozen", do: func() { g.open(frozen, support) }, req: &wire.Request{Key: []byte("ud")}, now: 1001, want: "ask elsewhere"},
		{what: "a merge's step", req: &wire.Request{Key: []byte("ud"), MergeStep: &wire.MergeStep{}}, now: 1001, want: "serve"},
		{what: "under backers who grant nothing", do: func() { g.open(rangeOf(7, "uc", "up"), &granted{}) }, req: get, now: 1001, want: "ask elsewhere"},
		{what: "with bounds too long to be kept in place", do: func() { g.open(rangeOf(7, "uc"+strings.Repeat("c", 99), "up"), support) }, req: get, now: 1001, want: "serve"},
		{what: "stopped", do: func() { g.stopped = true }, req: get, now: 1001, want: "ask elsewhere"},
	} {
		if step.do != nil {
			step.do()
		}
		require.Equal(t, step.want, told(g.admit(step.req, step.now, step.mono)), step.what)
	}
}

// T1.
func TestGateLetsNoClientNameATimeThatTheRangeHasNotReached(t *testing.T) {
	const now = hlc.Timestamp(time.Hour)
	state := rangeOf(7, "uc", "up")
	state.Oldest = 50
	var g gate
	g.open(state, &granted{})
	req := &wire.Request{Key: []byte("um")}
	for ts, want := range map[hlc.Timestamp]string{49: "refuse", 50: "serve", now: "serve", now + 1: "wait", hlc.Add(now, hlc.MaxOffset+1): "refuse"} {
		v := g.reach(req, ts, now)
		got := told(v.wait)
		if v.response != nil && api.HasCode(v.response.Err(), api.Code_NOT_COVERED) {
			got = "refuse"
		}
		require.Equal(t, want, got, ts)
	}
	require.Zero(t, g.highWater.Summary())
}

// X11.
func TestEarlyVoteStaysUnderTheCeilingAndInTheSummary(t *testing.T) {
	var h Holder
	h.core.cover.Ceiling = hlc.Timestamp(time.Minute)
	require.Equal(t, hlc.Add(1, earlyVoteTime), h.core.earlyVoteLimit(1))
	require.Equal(t, h.core.cover.Ceiling, h.core.earlyVoteLimit(h.core.cover.Ceiling-1))
	require.Equal(t, h.core.cover.Ceiling, h.Stop())
}
