// Package serve is a node's end of the request streams, and the way from its own router to its store.
//
// Nothing reaches the store unless it is well formed and within the limits, and nothing from a
// client's stream unless it is a client operation on users' keys. A commit that the store finds to
// cross ranges goes on to the node's coordinator.
package serve

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"sync/atomic"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/coordinate"
	"github.com/tallowmere/waybill/internal/directory"
	"github.com/tallowmere/waybill/internal/hlc"
	"github.com/tallowmere/waybill/internal/route"
)

const (
	defaultMaxInFlight = 32 << 10
	// Workers mostly wait for the disk, so there are several for each core.
	workersPerCore = 4
	minWorkers     = 32
	// maxQueuedJobs bounds the batches that wait for a worker.
	maxQueuedJobs = 4096
)

// Store is the node's replicas.
type Store interface {
	directory.Store
	// Submit may read the disk, but waits for nothing else. It calls done once.
	Submit(req *wire.Request, done func(*wire.Response))
	MovesSince(seq uint64) (moves []*wire.Move, next uint64)
}

// Config is what a Server needs.
type Config struct {
	Store Store
	// Router comes from route.NewNode.
	Router *route.Router
	// ClockOK reports whether the node's clock agrees with its peers' (T1). Nil means always.
	ClockOK func() bool
	Logger  *slog.Logger
	// MaxInFlight bounds the requests from clients that the node has taken and not yet answered, and
	// separately those from nodes. A large request counts as several. Zero means the default.
	MaxInFlight int
}

// Server serves requests from streams and from the node's own router.
type Server struct {
	*directory.Directory
	store       Store
	router      *route.Router
	node        *route.NodeConfig
	clockOK     func() bool
	coordinator *coordinate.Coordinator
	tasks       *route.Tasks
	jobs        chan *job

	// Nodes have a budget of their own, since their requests finish what clients have begun.
	clients, nodes budget
}

// budget counts requests in flight.
type budget struct {
	limit int64
	used  atomic.Int64
}

// take lets one claim through whatever its size, so that none is too large ever to be served.
func (b *budget) take(n int64) bool {
	if used := b.used.Add(n); used > b.limit && used > n {
		b.used.Add(-n)
		return false
	}
	return true
}

// Start starts a server and attaches it to the router.
func Start(config Config) *Server {
	s := &Server{
		Directory: directory.Start(config.Store, config.Router, cmp.Or(config.Logger, slog.New(slog.DiscardHandler))),
		store:     config.Store, router: config.Router, node: config.Router.Node(), clockOK: config.ClockOK,
		coordinator: coordinate.New(config.Router),
		tasks:       route.NewTasks(),
		jobs:        make(chan *job, maxQueuedJobs),
	}
	s.clients.limit = int64(cmp.Or(config.MaxInFlight, defaultMaxInFlight))
	s.nodes.limit = s.clients.limit
	for range max(minWorkers, workersPerCore*runtime.GOMAXPROCS(0)) {
		s.tasks.Go(s.work)
	}
	config.Router.Attach(s)
	return s
}

// Close ends the server's streams and goroutines. Call it before closing the store.
func (s *Server) Close() {
	s.tasks.Close()
	s.coordinator.Close()
	s.Directory.Close()
}

// Submit serves a request from the node's own router, as Store.Submit does.
func (s *Server) Submit(req *wire.Request, done func(*wire.Response)) {
	if err := check(req); err != nil {
		done(wire.Failure(err))
		return
	}
	s.submit(req, done)
}

// submit serves a request that has been checked.
func (s *Server) submit(req *wire.Request, done func(*wire.Response)) {
	if req.Commit == nil || req.Commit.Attempt != nil {
		s.store.Submit(req, done)
		return
	}
	s.store.Submit(req, func(resp *wire.Response) {
		if !resp.CrossesRanges {
			done(resp)
			return
		}
		s.router.Learn(resp.Routes...)
		s.coordinator.Commit(req.Commit, done)
	})
}

// Settled returns a timestamp at or above every acknowledged commit, by waiting out the clocks.
func (s *Server) Settled(ctx context.Context) (hlc.Timestamp, error) {
	if s.clockOK != nil && !s.clockOK() {
		return 0, api.Errorf(api.Code_UNAVAILABLE, "the clock of node %d disagrees with its peers'", wire.NodeOf(s.node.Self))
	}
	return s.node.Clock.Settled(ctx)
}
