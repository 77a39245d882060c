package store

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/reactor"
)

// keptMoves is how many lease moves a store remembers for its clients.
const keptMoves = 256

// gatherMoves is how long the directory may go untold of a move. Clients hear sooner, with their answers.
const gatherMoves = 50 * time.Millisecond

// news holds what the store has to tell the directory and its clients.
type news struct {
	signal      chan struct{}
	signalLater *reactor.Task
	// moveCount is the number of moves so far.
	moveCount atomic.Uint64
	listed    atomic.Pointer[routeList]

	mu          sync.Mutex
	moves       [keptMoves]*wire.Move
	descriptors map[uint64]*wire.Descriptor
}

// routeList is all routes as of some state of the store. It spares an idle one the walk over its replicas.
type routeList struct {
	routes    []*wire.Route
	keys      *keyMap
	published uint64
}

func (n *news) init(r *reactor.Reactor) {
	n.signal = make(chan struct{}, 1)
	n.signalLater = r.NewTask(reactor.Replication, func() { pace.Signal(n.signal) })
}

func (n *news) moved(m *wire.Move) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.moves[n.moveCount.Load()%keptMoves] = m
	count := n.moveCount.Add(1)
	if count%(keptMoves/8) == 0 {
		pace.Signal(n.signal)
	} else {
		n.signalLater.WakeAfter(gatherMoves)
	}
}

func (n *news) changed(d *wire.Descriptor) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.descriptors == nil {
		n.descriptors = map[uint64]*wire.Descriptor{}
	}
	n.descriptors[d.Id] = d
	pace.Signal(n.signal)
}

// MovesSince returns the latest leases that left the store, and the value of seq for the next call.
func (s *Store) MovesSince(seq uint64) (moves []*wire.Move, next uint64) {
	n := &s.news
	if n.moveCount.Load() == seq {
		return nil, seq
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	next = n.moveCount.Load()
	for i := max(seq, max(next, keptMoves)-keptMoves); i < next; i++ {
		moves = append(moves, n.moves[i%keptMoves])
	}
	return moves, next
}

// Changed is signalled when TakeChanged has, or soon after MovesSince has something to return.
func (s *Store) Changed() <-chan struct{} { return s.news.signal }

// TakeChanged returns the descriptors that should be put in the directory, once each.
func (s *Store) TakeChanged() []*wire.Descriptor {
	s.news.mu.Lock()
	defer s.news.mu.Unlock()
	descriptors := slices.Collect(maps.Values(s.news.descriptors))
	s.news.descriptors = nil
	return descriptors
}

// Routes returns what the store's replicas know of their ranges, in key order. The list is shared.
func (s *Store) Routes() []*wire.Route {
	keys, published := s.index.byKey.Load(), s.env.Published.Load()
	if last := s.news.listed.Load(); last != nil && last.keys == keys && last.published == published {
		return last.routes
	}
	replicas := s.index.all()
	routes := make([]*wire.Route, len(replicas))
	for i, r := range replicas {
		routes[i] = r.Route()
	}
	s.news.listed.Store(&routeList{routes, keys, published})
	return routes
}
