package route

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// class sorts requests by what they wait for at a node.
type class uint8

const (
	reads   class = iota // a core
	commits              // replication
	classes
	// other requests may wait for a lock, which says nothing about the node.
	other = classes
)

func classOf(req *wire.Request) class {
	switch {
	case req.Commit != nil:
		return commits
	case req.Scan != nil || req.Get != nil && req.Get.LockOwner == 0:
		return reads
	}
	return other
}

const (
	// A gate aims to have its quickest answers take this much longer than on an idle node.
	readSlack   = 2 * time.Millisecond
	commitSlack = 10 * time.Millisecond
	// It judges by spells, and after each changes its window by at most maxStep.
	spell       = 40 * time.Millisecond
	maxStep     = 0.2
	minWindow   = 32
	firstWindow = 512

	never = time.Duration(math.MaxInt64)
)

// gate bounds the requests of one class that a client has at one node, while it sheds load.
//
// It looks only at the quickest answer of each spell. A slow read or a stall delays some answers, but only
// a queue that stands delays them all, wherever it is: in a socket, a scheduler or the node itself.
type gate struct {
	inFlight, window atomic.Int64
	// full says that the window has been reached in this spell.
	full atomic.Bool

	// The session's lock guards the rest. Times are the router's.
	slack time.Duration
	// idle is the quickest answer ever, and excess how much slower the last spell's was.
	idle, excess    time.Duration
	began, quickest time.Duration
}

func (g *gate) init(slack, idle time.Duration) {
	g.slack, g.idle, g.quickest = slack, idle, never
	g.window.Store(firstWindow)
}

// open reports whether there is room for another request.
func (g *gate) open() bool {
	if g.inFlight.Load() < g.window.Load() {
		return true
	}
	if !g.full.Load() {
		g.full.Store(true)
	}
	return false
}

// note is told how long an answer took.
func (g *gate) note(took time.Duration) { g.quickest = min(g.quickest, took) }

// adjust ends the spell, if it is time to. The window moves only while it is in use.
func (g *gate) adjust(now time.Duration, inUse bool) {
	if g.quickest == never || now-g.began < spell {
		return
	}
	g.idle = min(g.idle, g.quickest)
	g.excess, g.began, g.quickest = g.quickest-g.idle, now, never
	step := maxStep * max(1-float64(g.excess)/float64(g.slack), -1)
	if full := g.full.Swap(false); !inUse {
		g.window.Store(firstWindow)
	} else if full || step < 0 {
		// The one that is added evens out the windows of several clients.
		g.window.Store(max(int64(float64(g.window.Load())*(1+step))+1, minWindow))
	}
}
