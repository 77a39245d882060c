package route

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
)

const (
	// New work that a node has refused comes back after one to two times refusedPause, and later in
	// proportion while more than backlogLevel calls wait to do so.
	refusedPause = 50 * time.Millisecond
	// After a refusal by a key's full queue, the pause instead doubles, this often. The key has seconds of turns
	// queued, and thousands of retries would take the CPU that those need. Beyond maxCrowd such calls, more fail
	// at once. They are no backlog: shedding for them would fail the calls for all other keys too.
	lockDoublings = 4
	maxCrowd      = 2048
	// Work that has begun comes back sooner, eagerRounds times, and then doubles its pause too. Between nodes
	// each retry is a packet of its own, and refusing those can take a small node's whole CPU.
	eagerRounds = 4
	// Calls also count as a backlog once a node has over nodeLevel of them, and even its quickest answers
	// are late by lateBy.
	nodeLevel = 2048
	lateBy    = 20 * time.Millisecond

	// Callers that each wait for their answer seldom make a backlog of backlogLevel, and just slow down. Those
	// that keep coming would pile up for ever. So a client sheds load once it has been over that level for
	// burstTicks, or for faultTicks if it has met a fault in that time, or at maxBacklog.
	backlogLevel = 4096
	maxBacklog   = 32 * backlogLevel
	burstTicks   = 20
	faultTicks   = 100
	// For relapseTicks after it has shed load, a backlog is taken for the same overload after againTicks.
	relapseTicks = 300
	againTicks   = 2
	// A range has met a fault if its holder is out of reach, or if it has had none for faultAfter.
	faultAfter = time.Second
	// A backlog has ended after calmTicks below the level.
	calmTicks = 3
	// Shedding ends after reliefTicks in a row that failed fewer than one call in reliefShare.
	reliefTicks = 20
	reliefShare = 100
)

var errShed = api.Errorf(api.Code_OVERLOADED, "the cluster is overloaded, and this client has more calls than it can serve in time; send fewer, or add nodes")

// overload decides when a client sheds load. Its calls then pass gates, and fail at once if those are shut.
type overload struct {
	shedding atomic.Bool
	faulted  atomic.Bool // a call has met a fault since the last tick
	_        [64]byte    // every call reads shedding

	waiting        atomic.Int64 // calls that wait to bring new work to an overloaded node again
	crowd          atomic.Int64 // calls that wait for room in the queue of a key
	passed, failed atomic.Int64 // while shedding

	// The router's ticker owns the rest, which are counts of its ticks.
	standing, calm, sinceFault, sinceShed int
}

// tick is told how many calls are held up at nodes.
func (o *overload) tick(late int) {
	if o.sinceFault++; o.faulted.Swap(false) {
		o.sinceFault = 0
	}
	if o.shedding.Load() {
		if o.calm++; o.failed.Swap(0)*reliefShare > o.passed.Swap(0) || late > 0 {
			o.calm = 0
		}
		o.sinceShed = 0
		o.shedding.Store(o.calm < reliefTicks)
		return
	}
	backlog := int(o.waiting.Load()) + late
	if o.calm++; backlog > backlogLevel {
		o.calm = 0
	}
	if o.standing++; o.calm >= calmTicks {
		o.standing = 0
	}
	patience := burstTicks
	if o.sinceShed++; o.sinceFault < faultTicks {
		patience = faultTicks
	} else if o.sinceShed < relapseTicks {
		patience = againTicks
	}
	if o.standing > patience && o.calm == 0 || backlog >= maxBacklog {
		o.standing, o.calm = 0, 0
		o.shedding.Store(true)
	}
}

// late returns how many of the session's calls count as a backlog.
func (s *session) late() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gates[reads].excess < lateBy && s.gates[commits].excess < lateBy+commitSlack {
		return 0
	}
	s.queueMu.Lock()
	defer s.queueMu.Unlock()
	return max(len(s.sent)+len(s.queue)-int(s.bundled.Load())-nodeLevel, 0)
}

// exchangeAtGates is exchangeOn for a client that sheds load.
func (r *Router) exchangeAtGates(ctx context.Context, s *session, req *wire.Request, forward bool, silences int, into *result) reply {
	class := classOf(req)
	if req.Opens() {
		if !s.gates[reads].open() || class != reads && !s.gates[commits].open() {
			into.resp = wire.Response{Error: errShed}
			return reply{resp: &into.resp}
		}
		r.overload.passed.Add(1)
	}
	if class != other {
		inFlight := &s.gates[class].inFlight
		inFlight.Add(1)
		defer inFlight.Add(-1)
	}
	return r.exchangeOn(ctx, s, req, forward, silences, into)
}

// noteFault is called by a scout between its rounds.
func (c *call) noteFault() {
	r := c.router
	if r.mono()-c.scoutingSince > faultAfter || c.missed != 0 && !r.reachable(c.missed) {
		r.overload.faulted.Store(true)
	}
}

// giveWay pauses after a refusal for overload, and returns false if ctx has ended.
func (c *call) giveWay(ctx context.Context) bool {
	if !c.req.Begins() && c.round < eagerRounds {
		return Backoff(ctx, c.round+4)
	}
	if !c.req.Begins() {
		pause := refusedPause << min(c.round-eagerRounds, lockDoublings)
		return pace.Sleep(ctx, pause+rand.N(pause))
	}
	if c.crowded {
		c.router.overload.crowd.Add(1)
		defer c.router.overload.crowd.Add(-1)
		pause := refusedPause << min(c.round-1, lockDoublings)
		return pace.Sleep(ctx, pause+rand.N(pause))
	}
	waiting := &c.router.overload.waiting
	pause := refusedPause * time.Duration(max(waiting.Add(1)/backlogLevel/2, 1))
	defer waiting.Add(-1)
	return pace.Sleep(ctx, pause+rand.N(pause))
}

// sheds reports whether a call that a round has left unserved should fail at once. It need not have been
// refused: one that is sent back from a hot key's queue would otherwise wait out the whole overload.
func (c *call) sheds() bool {
	o := &c.router.overload
	if !o.shedding.Load() || !c.req.Begins() || c.doubt {
		return false
	}
	o.failed.Add(1)
	return true
}
