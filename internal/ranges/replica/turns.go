package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
)

var campaignPutOff = probe.New("campaign_waited_for_a_turn")

const (
	// A store has so many turns at a time, and takes one back after turnTime even if its work is not done.
	turnsAtOnce = 32
	turnTime    = 500 * time.Millisecond
	// While its work is late there are only lateTurns, which last up to longestTurn. More would only lengthen the queue that they wait in.
	// It gets one back for each regainTime after that.
	lateTurns               = 2
	longestTurn, regainTime = 30 * time.Second, 250 * time.Millisecond
	// wantedTime is how long a request that a replica could not serve is taken to be waiting somewhere.
	wantedTime = 3 * time.Second
)

// Turns paces work of a store's ranges that no request waits for: elections when a zone is lost, and catching up when it returns.
// Those are thousands. All at once they would share the cores, and end together: too late for the requests behind them, and so
// slowly that each is done twice.
// The zero value is ready, and safe for concurrent use.
type Turns struct {
	mu    sync.Mutex
	taken int
	// late is when a turn last ended so.
	late    time.Time
	waiting []func()
}

// turnSource is a Turns or an intake.
type turnSource interface {
	take(late func() bool, later func(end func())) (end func())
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
	granted := r.takeTurn(&r.turn, &r.env.Elections, r.electionsAreLate)
	if !granted && !queued {
		campaignPutOff.Hit()
	}
	return granted
}

// takeTurn reports whether the replica has a new turn. If not, it has a tick once it can take one.
// late may be nil. Otherwise it reports, on any goroutine, whether the work waits for a long queue.
func (r *Replica) takeTurn(t *turn, of turnSource, late func() bool) bool {
	switch {
	case t.offered:
		t.offered = false
	case t.queued:
		return false
	default:
		giveBack := of.take(late, func(giveBack func()) { r.env.Host.Post(r, func() { r.offerTurn(t, giveBack) }) })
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
func (t *Turns) take(late func() bool, later func(end func())) (end func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.taken < t.allowed() {
		t.taken++
		return t.begin(late)
	}
	t.waiting = append(t.waiting, func() { later(t.begin(late)) })
	return nil
}

func (t *Turns) begin(late func() bool) func() {
	isLate := func() bool { return late != nil && late() }
	var over atomic.Bool
	end := func() {
		if !over.Swap(true) {
			t.passOn(isLate())
		}
	}
	var expire func()
	left := longestTurn
	expire = func() {
		if left -= turnTime; !over.Load() && left > 0 && isLate() {
			time.AfterFunc(turnTime, expire)
		} else {
			end()
		}
	}
	timer := time.AfterFunc(turnTime, expire)
	return func() {
		timer.Stop()
		end()
	}
}

// allowed returns how many turns there are at present. It needs t.mu.
func (t *Turns) allowed() int { return int(min(lateTurns+time.Since(t.late)/regainTime, turnsAtOnce)) }

// passOn ends a turn.
func (t *Turns) passOn(late bool) {
	t.mu.Lock()
	t.taken--
	if late {
		t.late = time.Now()
	}
	n := min(max(t.allowed()-t.taken, 0), len(t.waiting))
	next := slices.Clone(t.waiting[:n])
	clear(t.waiting[:n])
	t.taken, t.waiting = t.taken+n, t.waiting[n:]
	t.mu.Unlock()
	for _, begin := range next {
		begin()
	}
}
