package replica

import (
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
)

var campaignPutOff = probe.New("campaign_waited_for_a_turn")

const (
	// A store has so many turns at a time, and takes one back after turnTime even if its work is not done.
	turnsAtOnce = 32
	turnTime    = 500 * time.Millisecond
	// wantedTime is how long a request that a replica could not serve is taken to be waiting somewhere.
	wantedTime = 3 * time.Second
)

// Turns paces work of a store's ranges that no request waits for: elections when a zone is lost, and catching up when it returns.
// Those are thousands. All at once they would share the cores, and end together: too late for the requests behind them, and so
// slowly that each is done twice.
// The zero value is ready, and safe for concurrent use.
type Turns struct {
	mu      sync.Mutex
	taken   int
	waiting []func()
}

// turn is a replica's claim to one.
type turn struct {
	// offered says that the replica is being ticked because its turn has come.
	queued, offered bool
	// giveBack is nil unless it has had one. It may be called more than once.
	giveBack func()
}

func (t *turn) end() {
	if t.giveBack != nil {
		t.giveBack()
		t.giveBack = nil
	}
}

// want notes a request that the replica cannot serve. It may be called on any goroutine.
func (r *Replica) want(holder wire.StoreID) {
	now := r.env.Mono()
	if until := r.wantedUntil.Swap(int64(now + wantedTime)); until <= int64(now) && holder == 0 {
		r.env.Host.Post(r, func() {})
	}
}

// mayCampaign reports whether the replica may go on. If not, it has a tick once it may.
func (r *Replica) mayCampaign(now time.Duration) bool {
	if int64(now) < r.wantedUntil.Load() && !r.turn.offered {
		return true
	}
	queued := r.turn.queued
	granted := r.takeTurn(&r.turn, &r.env.Elections)
	if !granted && !queued {
		campaignPutOff.Hit()
	}
	return granted
}

// takeTurn reports whether the replica has a new turn. If not, it has a tick once it can take one.
func (r *Replica) takeTurn(t *turn, of *Turns) bool {
	switch {
	case t.offered:
		t.offered = false
	case t.queued:
		return false
	default:
		giveBack := of.take(func(giveBack func()) { r.env.Host.Post(r, func() { r.offerTurn(t, giveBack) }) })
		if t.queued = giveBack == nil; t.queued {
			return false
		}
		t.end()
		t.giveBack = giveBack
	}
	return true
}

func (r *Replica) offerTurn(t *turn, giveBack func()) {
	t.end()
	t.queued, t.offered, t.giveBack = false, true, giveBack
	r.Tick(r.env.Mono())
	if t.offered {
		t.offered = false
		t.end()
	}
}

// take returns nil if there is no turn free, and then calls later with one, which must not block.
func (t *Turns) take(later func(end func())) (end func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.taken < turnsAtOnce {
		t.taken++
		return t.begin()
	}
	t.waiting = append(t.waiting, func() { later(t.begin()) })
	return nil
}

func (t *Turns) begin() (end func()) {
	timer := time.AfterFunc(turnTime, t.passOn)
	return func() {
		if timer.Stop() {
			t.passOn()
		}
	}
}

func (t *Turns) passOn() {
	t.mu.Lock()
	if len(t.waiting) == 0 {
		t.taken--
		t.mu.Unlock()
		return
	}
	next := t.waiting[0]
	t.waiting[0], t.waiting = nil, t.waiting[1:]
	t.mu.Unlock()
	next()
}
