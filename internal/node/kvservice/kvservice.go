// Package kvservice is a node's end of the request streams, and the way from its own router to its store.
//
// Nothing reaches the store unless it is well formed and within the limits, and nothing from a
// client's stream unless it is a client operation on users' keys. A commit that the store finds to
// cross ranges goes on to the node's coordinator.
//
// A stream's reader answers the gets that are in the store's memory, and serves a few other requests
// itself. Larger batches go to workers.
//
// Under overload the node refuses at once, with OVERLOADED, what it could only have queued. It first
// refuses clients' new work, once a queue has stood for a while, and anything else only at a hard bound.
package kvservice

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/cluster/coordinate"
	"github.com/tallowmere/waybill/internal/cluster/directory"
)

const (
	defaultMaxInFlight = 32 << 10
	defaultUnsentBytes = 128 << 20
	// The levels to which standing queues are cut back, as shares of MaxInFlight.
	unstartedShare = 16
	commitsShare   = 8
	// Workers mostly wait for the disk, so there are several for each core.
	workersPerCore = 4
	minWorkers     = 32
	maxWorkers     = 128
	minBulkWorkers = 4
	// maxQueuedJobs bounds the batches that wait for a worker.
	maxQueuedJobs = 4096
)

var (
	probeRefused   = probe.New("request_refused_overloaded")
	probeStuck     = probe.New("request_sent_away_by_stuck_workers")
	probeAbandoned = probe.New("request_dropped_for_want_of_a_caller")

	errOverloaded = api.Errorf(api.Code_OVERLOADED, "the node has too many requests in flight; send fewer, or add nodes")
	errExpired    = api.Errorf(api.Code_UNAVAILABLE, "the request waited at the node for longer than its timeout")
	errNotServing = api.Errorf(api.Code_UNAVAILABLE, "the node is stopping")
)

// Store is the node's replicas.
type Store interface {
	directory.Store
	// Submit may read the disk, but waits for nothing else. It calls done once.
	Submit(req *wire.Request, done func(*wire.Response))
	// Peek answers those current reads of keys that it can from memory, before it returns.
	Peek(keys [][]byte, answer func(i int, v rows.Entry, at hlc.Timestamp))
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
	// separately those from nodes, and bulk. A large request counts as several. Zero means the default.
	MaxInFlight int
	// UnsentBytes bounds the responses that wait for routers to read them. Zero means the default.
	UnsentBytes int
	// Admission is the node's budget.
	Admission *admission.Controller
	// Meter may be nil.
	Meter Meter
}

// Meter measures requests.
type Meter interface {
	// Watch may wrap the done of a request that has waited so long for a worker.
	Watch(req *wire.Request, waited time.Duration, done func(*wire.Response)) func(*wire.Response)
	// CountGets is told of gets that were answered together, without Watch.
	CountGets(n int, took time.Duration)
}

// Server serves requests from streams and from the node's own router.
type Server struct {
	*directory.Directory
	store       Store
	router      *route.Router
	node        *route.NodeConfig
	clockOK     func() bool
	meter       Meter
	coordinator *coordinate.Coordinator
	tasks       *route.Tasks
	started     time.Time

	peekers   sync.Pool
	desks     desks
	jobs      chan func()
	lastTaken atomic.Int64 // when a worker last took a job, or none was waiting
	// Nodes have a budget of their own, since their requests finish what clients have begun.
	clients, nodes budget
	unsent         budget // in bytes
	// unstarted is the requests that wait for workers, and commits those that wait for replication.
	unstarted, commits pace.Backlog

	bulk       chan bulkRequest
	bulkBudget budget
	bulkTurn   chan struct{}
	busyUntil  atomic.Int64
}

// Start starts a server and attaches it to the router.
func Start(config Config) *Server {
	s := &Server{
		Directory: directory.Start(config.Store, config.Router, cmp.Or(config.Logger, slog.New(slog.DiscardHandler))),
		store:     config.Store, router: config.Router, node: config.Router.Node(), clockOK: config.ClockOK, meter: config.Meter,
		coordinator: coordinate.New(config.Router, config.Store),
		tasks:       route.NewTasks(),
		started:     time.Now(),
		jobs:        make(chan func(), maxQueuedJobs),
		bulk:        make(chan bulkRequest, maxQueuedBulk),
		bulkTurn:    make(chan struct{}, max(runtime.GOMAXPROCS(0)/busyShare, 1)),
	}
	limit := int64(cmp.Or(config.MaxInFlight, defaultMaxInFlight))
	s.clients.limit, s.nodes.limit, s.bulkBudget.limit = limit, limit, limit
	s.unstarted.Level, s.commits.Level = limit/unstartedShare, limit/commitsShare
	s.unstarted.Burst, s.commits.Burst = burstTime, burstTime
	s.unsent.limit = int64(cmp.Or(config.UnsentBytes, defaultUnsentBytes))
	cores := runtime.GOMAXPROCS(0)
	s.peekers.New = func() any { return &peeker{} }
	s.desks.jobs = make([]atomic.Pointer[job], cores)
	for range min(max(minWorkers, workersPerCore*cores), maxWorkers) {
		s.tasks.Go(s.work)
	}
	for range max(minBulkWorkers, cores) {
		s.tasks.Go(s.workOnBulk)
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

func (s *Server) mono() time.Duration { return time.Since(s.started) }

// Submit serves a request from the node's own router. Unlike Store.Submit, it never touches the disk,
// so its caller is free to give up.
func (s *Server) Submit(req *wire.Request, done func(*wire.Response)) {
	if err := check(req); err != nil {
		done(wire.Failure(err))
		return
	}
	if req.Bulk() {
		s.startBulk(req, done)
		return
	}
	cost, arrived := units(req), s.mono()
	if !s.nodes.take(cost) {
		done(s.refusal())
		return
	}
	finish := func(resp *wire.Response) {
		s.nodes.give(cost)
		done(resp)
	}
	if !s.offer(func() { s.submit(req, s.mono()-arrived, finish) }) {
		finish(s.refusal())
	}
}

// refusal answers a request that there is no room for. A node whose disk hangs is about to lose its
// leases, so it sends the request to the other replicas instead of having it come back.
func (s *Server) refusal() *wire.Response {
	if s.stuck() {
		probeStuck.Hit()
		return &wire.Response{Redirect: true}
	}
	probeRefused.Hit()
	return &wire.Response{Error: errOverloaded}
}

// submit serves a request that has been checked, unless it has waited for longer than its caller would.
func (s *Server) submit(req *wire.Request, waited time.Duration, done func(*wire.Response)) {
	if s.meter != nil {
		done = s.meter.Watch(req, waited, done)
	}
	switch {
	case req.Expired(waited):
		probeAbandoned.Hit()
		done(&wire.Response{Error: errExpired})
	case req.Commit != nil && req.Commit.Attempt == nil:
		s.commit(req, done)
	default:
		s.store.Submit(req, done)
	}
}

func (s *Server) commit(req *wire.Request, done func(*wire.Response)) {
	s.commits.Length.Add(1)
	finish := func(resp *wire.Response) {
		s.commits.Length.Add(-1)
		done(resp)
	}
	s.store.Submit(req, func(resp *wire.Response) {
		if !resp.CrossesRanges {
			finish(resp)
			return
		}
		s.router.Learn(resp.Routes...)
		s.coordinator.Commit(req.Commit, req.Urgent, finish)
	})
}

// Settled returns a timestamp at or above every acknowledged commit, by waiting out the clocks.
func (s *Server) Settled(ctx context.Context) (hlc.Timestamp, error) {
	if s.clockOK != nil && !s.clockOK() {
		return 0, api.Errorf(api.Code_UNAVAILABLE, "the clock of node %d disagrees with its peers'", wire.NodeOf(s.node.Self))
	}
	return s.node.Clock.Settled(ctx)
}
