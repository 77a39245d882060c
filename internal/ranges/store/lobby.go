package store

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/network/reactor"
	"github.com/tallowmere/waybill/internal/ranges/holder"
)

var waitedInLobby = probe.New("request_waited_without_goroutine")

const (
	// A call stays in the lobby until it is lobbyTime old, which is ample for a handoff.
	lobbyTime  = 40 * time.Millisecond
	lobbyCalls = 256
)

// lobby keeps the brief calls that wait for a lease or a permit to arrive, or to learn where a lease has gone. A goroutine for each
// would be woken at every step of the handoff, and that costs more than the handoff itself.
type lobby struct {
	task     *reactor.Task
	occupied atomic.Bool

	mu     sync.Mutex
	guests []guest
}

type guest struct {
	call *holder.Call
	wait holder.Wait
}

func (g guest) called() bool {
	select {
	case <-g.wait.On:
		return true
	default:
		return false
	}
}

// await sees to a call that must be tried again, and has entered the store.
func (s *Store) await(c *holder.Call, wait holder.Wait) {
	l, g, now := &s.lobby, guest{c, wait}, s.env.Mono()
	c.Began = cmp.Or(c.Began, now)
	left := c.Began + lobbyTime - now
	l.mu.Lock()
	defer l.mu.Unlock()
	if !c.Brief || !wait.Unserved && !wait.ForPermit || left <= 0 || wait.For < left || len(l.guests) == lobbyCalls {
		go s.hold(c, wait)
		return
	}
	waitedInLobby.Hit()
	l.guests = append(l.guests, g)
	l.occupied.Store(true)
	if g.called() {
		left = 0
	}
	l.task.WakeAfter(left)
}

// ViewChanged has the lobby's calls look at their replicas again.
func (h host) ViewChanged() {
	if h.lobby.occupied.Load() {
		h.lobby.task.Wake()
	}
}

// serveLobby gives the calls whose waits are over their next try.
func (s *Store) serveLobby() {
	l, now, due := &s.lobby, s.env.Mono(), make([]*holder.Call, 0, fewEvents)
	l.mu.Lock()
	l.guests = slices.DeleteFunc(l.guests, func(g guest) bool {
		if left := g.call.Began + lobbyTime - now; left > 0 && !g.called() {
			l.task.WakeAfter(left)
			return false
		}
		due = append(due, g.call)
		return true
	})
	l.occupied.Store(len(l.guests) > 0)
	l.mu.Unlock()
	for _, c := range due {
		host{s}.Resume(c)
		s.leave()
	}
}
