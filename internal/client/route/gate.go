package route

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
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
	// It judges by spells, and after each opens its window by up to maxStep, or closes it by half that.
	spell       = 40 * time.Millisecond
	maxStep     = 0.25
	minWindow   = 32
	firstWindow = 512
	// A trial is trialSpells spells. It has failed if the window shrank to shrunkTo or less, and the answers
	// stayed late by over stillLate of what they were. No trial excuses an excess of over hopeless.
	trialSpells = 5
	shrunkTo    = 0.7
	stillLate   = 0.8
	hopeless    = 200 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// gate bounds the requests of one class that a client has at one node, while it sheds load.
//
// It looks only at the quickest answer of each spell. A slow read or a stall delays some answers, but only
// a queue that stands delays them all, wherever it is: in a socket, a scheduler or the node itself.
//
// But so does a crowded machine at either end, which the gate could only make worse by closing. So if a
// smaller window has not made answers quicker, it takes that back. Spells follow the cluster's time, so that
// all clients make that trial together.
type gate struct {
	inFlight, window atomic.Int64
	// full says that the window has been reached in this spell.
	full atomic.Bool

	// The session's lock guards the rest.
	slack time.Duration
	// idle is the quickest answer ever, and excess how much slower the last spell's was.
	idle, excess time.Duration
	spell        uint64
	quickest     time.Duration
	// The present trial, with its first spell's window and excess.
	trial       uint64
	trialWindow float64
	trialExcess time.Duration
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
func (g *gate) adjust(now hlc.Timestamp, inUse bool) {
	if g.quickest == never || now/uint64(spell) == g.spell {
		return
	}
	g.idle = min(g.idle, g.quickest)
	ended, full, window := g.spell, g.full.Swap(false), float64(g.window.Load())
	g.excess, g.spell, g.quickest = g.quickest-g.idle, now/uint64(spell), never
	if ended/trialSpells != g.trial {
		g.trial, g.trialWindow, g.trialExcess = ended/trialSpells, window, g.excess
	}
	switch step := maxStep * max(1-float64(g.excess)/float64(g.slack), -0.5); {
	case !inUse:
		window = firstWindow
	case step < 0 && g.spell/trialSpells != g.trial && g.trialFailed(window):
		window = g.trialWindow
		if full {
			window *= 1 + maxStep
		}
	case step < 0 || full:
		// The one that is added evens out the windows of several clients.
		window = window*(1+step) + 1
	}
	g.window.Store(max(int64(window), minWindow))
}

func (g *gate) trialFailed(window float64) bool {
	return window <= max(shrunkTo*g.trialWindow, minWindow) && float64(g.excess) > stillLate*float64(g.trialExcess) && g.excess < hopeless
}
