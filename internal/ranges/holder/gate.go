package holder

import (
	"fmt"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

var (
	metHandoff  = probe.New("request_met_handoff")
	metPause    = probe.New("request_met_range_change")
	metFreeze   = probe.New("request_met_frozen_range")
	metFloor    = probe.New("request_waited_for_floor")
	metNoCover  = probe.New("request_met_lapsed_lease")
	metNoPermit = probe.New("request_waited_for_permit")
)

// Backers says what a majority allows at present. lease.Quorum describes the methods.
type Backers interface {
	Cover() lease.Cover
	Renew(c lease.Cover, now time.Duration, ts hlc.Timestamp)
	Arrival(now time.Duration, ts hlc.Timestamp) <-chan struct{}
}

// gate decides whether the lease lets a request be served, and at which timestamps. It does no I/O.
//
// Every read passes it, and few ranges are in the processor's cache. So it has its own copy of what it needs of the state.
type gate struct {
	stopped bool
	// hedged says that followers may show a write before this holder knows that it has committed (H4).
	hedged bool
	// frozen, promised and merged are as in the state.
	frozen, promised bool
	merged           uint64
	// unplain and restored are the state's Unplain and LastRestored.
	unplain  span.Set
	restored hlc.Timestamp
	// standby is the state's, until that has ended.
	standby *command.Standby
	// eras is the state's.
	eras command.Eras
	// start is the floor at which the lease began. Nothing is served until the clock has passed it.
	start     hlc.Timestamp
	cover     lease.Cover
	highWater lease.HighWater
	// votedUntil is the highest timestamp up to which a part has voted before it was durable.
	votedUntil hlc.Timestamp
	// pause is the proposal that must apply before anything more is served (L8), if any.
	pause *proposal
	state *command.State
	// bounds must not be kept, since its bytes change with the state.
	bounds     span.Span
	boundsRoom [64]byte
	backers    Backers
	// odd is Env.Odd.
	odd func(span.Span) bool
	// stores have the range's replicas.
	stores     []wire.StoreID
	storesRoom [4]wire.StoreID
}

// open starts a lease, or goes on with it after a change of state.
func (g *gate) open(state *command.State, backers Backers) {
	g.state, g.backers, g.cover = state, backers, lease.Cover{}
	g.frozen, g.promised, g.merged = state.FrozenFor != 0, state.HasPromised(), state.Merged
	g.unplain, g.restored = state.Unplain(), state.LastRestored()
	g.standby, g.eras, g.stores = state.AsStandby(), state.Eras(), g.storesRoom[:0]
	for _, r := range state.Range.Replicas {
		g.stores = append(g.stores, r.Store)
	}
	start := state.Range.Start
	both := append(append(g.boundsRoom[:0], start...), state.Range.End...)
	g.bounds = span.Span{Start: both[:len(start)], End: both[len(start):]}
}

// lapsed is the wait for support to come back.
var lapsed = Wait{For: 4 * time.Millisecond, Unserved: true}

// admit returns the zero Wait if the lease covers the clock's reading and the next write.
func (g *gate) admit(req *wire.Request, now hlc.Timestamp, mono time.Duration) Wait {
	switch {
	case g.stopped:
		metHandoff.Hit()
		return Wait{For: longestWait, Unserved: true}
	case g.pause != nil:
		metPause.Hit()
		return Wait{On: g.pause.ended(), For: longestWait, Unserved: !g.covered(mono, 0) && g.backers.Arrival(mono, 0) == nil}
	case !addresses(req, g.bounds):
		return soon
	case g.odd != nil && g.odd(g.bounds) && usesRows(req):
		return Wait{For: longestWait, Unserved: true}
	case g.frozen && req.MergeStep == nil:
		metFreeze.Hit()
		return Wait{For: 5 * time.Millisecond, Unserved: true}
	case now < g.start:
		metFloor.Hit()
		return waitForClock(now, g.start)
	case !g.covered(mono, g.highWater.Next(now)):
		return g.awaitCover(mono, g.highWater.Next(now))
	}
	return answered
}

func (g *gate) awaitCover(mono time.Duration, ts hlc.Timestamp) Wait {
	arrival := g.backers.Arrival(mono, ts)
	switch {
	case arrival == nil:
		metNoCover.Hit()
		return lapsed
	case g.covered(mono, ts): // The permit came before the channel was there.
		return answered
	}
	metNoPermit.Hit()
	return Wait{On: arrival, For: longestWait, ForPermit: true}
}

// usesRows reports whether an odd replica must leave a request alone, however it came by the lease or the keys (R12). The others
// are the ways out: a handoff, a split between different replicas' odd keys, the end of a merge, and the export of no time
// with which a new comparison begins.
func usesRows(req *wire.Request) bool {
	if e := req.Export; e != nil {
		return e.Start != e.End || !e.ChangesOnly || e.Introduce
	}
	return req.TransferLease == nil && req.Describe == nil && req.Split == nil && req.MergeStep == nil
}

// covered reports whether a majority's support allows serving at ts (L4). A grant is a promise, so
// the last one seen is good until it runs out.
func (g *gate) covered(mono time.Duration, ts hlc.Timestamp) bool {
	if g.cover.Allows(mono+g.cover.Margin, ts) {
		return true
	}
	if g.cover = g.backers.Cover(); !g.cover.Allows(mono+g.cover.Margin, ts) {
		g.backers.Renew(g.cover, mono, ts)
	}
	return g.cover.Allows(mono, ts)
}

// earlyVoteTime is how long an early vote holds. A lease that ends badly keeps its successor waiting as long.
const earlyVoteTime = 500 * time.Millisecond

// earlyVoteRoom is the least time for which an early vote is worth giving. One that runs out costs its transaction an attempt.
const earlyVoteRoom = 30 * time.Millisecond

// mayVoteEarly reports whether the permits' ceiling leaves that much.
func (g *gate) mayVoteEarly(vote hlc.Timestamp) bool {
	if g.cover.Margin == 0 {
		return true
	}
	g.cover = g.backers.Cover()
	return hlc.Add(vote, earlyVoteRoom) <= g.cover.Ceiling
}

// earlyVoteLimit returns up to when no write can pass a part that is not durable. A successor either has the part, or
// starts above this lease's ceiling or its summary (X11).
func (g *gate) earlyVoteLimit(vote hlc.Timestamp) hlc.Timestamp {
	until := min(hlc.Add(vote, earlyVoteTime), g.cover.Ceiling)
	g.votedUntil = max(g.votedUntil, until)
	return until
}

// summary returns what a successor must raise the floor to, if the lease's last entries may be lost.
func (g *gate) summary() hlc.Timestamp { return max(g.highWater.Summary(), g.votedUntil) }

// addresses reports whether a request is for the range with the given bounds (R5).
func addresses(req *wire.Request, bounds span.Span) bool {
	if req.Reverse() {
		return string(bounds.Start) < string(req.End) && string(req.End) <= string(bounds.End)
	}
	return bounds.Contains(req.Key)
}

func waitForClock(now, ts hlc.Timestamp) Wait { return Wait{For: hlc.Pause(now, ts)} }

// reach lets a request go on at a timestamp that a client named, once the range has got there by
// itself. A client can thus neither raise a clock nor push writes into the future (T1).
func (g *gate) reach(req *wire.Request, ts, now hlc.Timestamp) verdict {
	oldest := g.state.Oldest
	if ts < oldest {
		oldest = g.state.OldestIn(req.Span())
	}
	if g.standby != nil && (ts < oldest || !g.standby.Serves(ts)) {
		return refuse(notApplied(ts, oldest, g.standby.Complete))
	}
	if ts < oldest && oldest == g.state.Founded {
		return refuse(fmt.Errorf("%w, and %s", notCovered(ts, oldest, now), wire.BeforeFounding))
	}
	if ts < oldest || ts > hlc.Add(g.highWater.Present(now), hlc.MaxOffset) {
		return refuse(notCovered(ts, oldest, now))
	}
	if ts > g.highWater.Present(now) {
		return waitFor(waitForClock(now, ts))
	}
	return verdict{}
}

func notCovered(ts, oldest, now hlc.Timestamp) error {
	err := api.Errorf(api.Code_NOT_COVERED, "the time %s is not covered: the cluster covers %s to %s",
		showTime(ts), showTime(oldest), showTime(now))
	err.Windows = []*api.Window{{Start: oldest, End: now}}
	return err
}

func showTime(ts hlc.Timestamp) string { return hlc.Time(min(ts, hlc.Max)).Format(time.RFC3339Nano) }
