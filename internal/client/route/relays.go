package route

import (
	"cmp"
	"context"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
)

const (
	// A client uses relays among at least relayCells cells, once it has relayRate calls a second for each. It
	// gives them up at half that rate.
	relayCells = 4
	relayRate  = 1000
	// relayPeriod is how often it decides.
	relayPeriod = 250 * time.Millisecond
	// Relays end the crowding that called for them. So a client keeps them for one to two times relayTerm, and then tries without.
	relayTerm = time.Minute
)

var (
	probeToRelay = probe.New("relay_chosen_for_a_call")
	probeRelayed = probe.New("get_passed_on_by_relay")
)

type alwaysRelayKey struct{}

// AlwaysRelay returns a context with which Open makes a router that uses relays from the start. It is for tests
// of whole clusters, which are too small and too quiet to call for them.
func AlwaysRelay(ctx context.Context) context.Context {
	return context.WithValue(ctx, alwaysRelayKey{}, true)
}

// relays bounds a busy client's packets in a large cluster, where each of its rounds would otherwise go to every node.
// It sends all its calls for a cell to one node there, which passes them on together with other clients'. Leases
// stay within their cell, so the client need not follow them meanwhile.
//
// That adds a round to each call. So it is done only if a node says that it is crowded with streams, and the callers do not wait for each other.
type relays struct {
	seed maphash.Seed
	// until is when the decision to use them runs out, and zero if they are not used.
	until  atomic.Int64
	chosen atomic.Pointer[chosenRelays]
	// crowded is set whenever a node says so.
	crowded atomic.Bool

	// These belong to the batcher: the period's start and calls, and the end of the term.
	began, termEnd time.Duration
	calls          int
}

type chosenRelays struct {
	cells int
	// byStore has the relay of each store's cell, and a second choice.
	byStore map[wire.StoreID][]wire.StoreID
}

// choose picks each cell's relays at random, but always the same among the same nodes.
func (r *relays) choose(nodes []*wire.NodesResponse_Node) {
	cells := map[uint32][]wire.StoreID{}
	for _, node := range nodes {
		if node.Cell != 0 {
			cells[node.Cell] = append(cells[node.Cell], node.Store)
		}
	}
	chosen := &chosenRelays{cells: len(cells), byStore: map[wire.StoreID][]wire.StoreID{}}
	for _, stores := range cells {
		slices.SortFunc(stores, func(a, b wire.StoreID) int {
			return cmp.Compare(maphash.Comparable(r.seed, a), maphash.Comparable(r.seed, b))
		})
		for _, store := range stores {
			chosen.byStore[store] = stores[:min(2, len(stores))]
		}
	}
	r.chosen.Store(chosen)
}

// noteRound is told of each of the batcher's rounds, and whether its callers come independently.
func (r *relays) noteRound(now time.Duration, calls int, independent bool) {
	chosen := r.chosen.Load()
	if chosen == nil || chosen.cells < relayCells {
		return
	}
	if r.calls += calls; now-r.began < relayPeriod {
		return
	}
	needed := float64(relayRate * chosen.cells)
	if r.until.Load() != 0 {
		needed /= 2
	}
	if r.crowded.Swap(false) {
		r.termEnd = now + relayTerm + rand.N(relayTerm)
	}
	until := time.Duration(0)
	if now < r.termEnd && independent && float64(r.calls)/(now-r.began).Seconds() >= needed {
		until = now + 2*relayPeriod
	}
	r.until.Store(int64(until))
	r.began, r.calls = now, 0
}

func (r *Router) relaying() bool {
	until := r.relays.until.Load()
	return until != 0 && r.mono() <= time.Duration(until)
}

// relayFor returns the session with the node that is to take a client's call for a holder, or nil if that goes directly.
func (r *Router) relayFor(holder wire.StoreID) *session {
	if !r.relaying() {
		return nil
	}
	for _, store := range r.relays.chosen.Load().byStore[holder] {
		if r.reachable(store) {
			probeToRelay.Hit()
			return r.link(store).up()
		}
	}
	return nil
}

// GetSource is where a relay has gets from.
type GetSource interface {
	// Passed is given the holder's answer, whose bytes it may not keep, or one without bytes if none will come. It must not wait.
	Passed(id uint64, answer wire.Answer)
}

type passedGet struct {
	router *Router
	to     GetSource
	id     uint64
}

// PassGet has a node's router send a client's get once to another node that holds its key, with no goroutine and no
// message. It reports whether it knows of one.
func (r *Router) PassGet(get wire.PlainGet, from GetSource) bool {
	hint := r.table.Hint(get.Key, false)
	if hint.Holder() == 0 || r.isSelf(hint.Holder()) || !r.reachable(hint.Holder()) {
		return false
	}
	s := r.link(hint.Holder()).up()
	if s == nil {
		return false
	}
	probeRelayed.Hit()
	w := r.waiters.Get().(*waiter)
	w.setGet(get.Key, get.Timestamp, get.TimeoutMs, hint)
	w.passed = passedGet{r, from, get.ID}
	s.enqueue(w)
	return true
}
