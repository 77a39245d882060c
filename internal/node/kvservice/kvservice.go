// Package kvservice is a node's end of the request streams, and the way from its own router to its store.
//
// Nothing reaches the store unless it is well formed and within the limits, and nothing from a
// client's stream unless it is a client operation on users' keys. A commit that the store finds to
// cross ranges goes on to the node's coordinator.
//
// The node's reactor takes each small request as far as it can go without waiting, and writes the answers
// itself. Only what needs the disk, or much time, goes to workers.
//
// Each response tells its router how many calls it may have in flight, so under overload the excess waits there. What
// does arrive is charged to the node's budget, and waits if it finds no room. See admit.go.
package kvservice

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/cluster/coordinate"
	"github.com/tallowmere/waybill/internal/cluster/directory"
	"github.com/tallowmere/waybill/internal/network/reactor"
	"github.com/tallowmere/waybill/internal/node/serving"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
)

const (
	// Workers mostly wait for the disk, so there are several for each core.
	workersPerCore = 4
	minWorkers     = 32
	maxWorkers     = 128
	minBulkWorkers = 4
)

var (
	probeStuck     = probe.New("request_sent_away_by_stuck_workers")
	probeStalled   = probe.New("stalled_attempt_not_spared")
	probeAbandoned = probe.New("request_dropped_for_want_of_a_caller")

	errExpired    = api.Errorf(api.Code_UNAVAILABLE, "the request waited at the node for longer than its timeout")
	errNotServing = api.Errorf(api.Code_UNAVAILABLE, "the node is stopping")
)

// Store is the node's replicas.
type Store interface {
	directory.Store
	coordinate.Store
	// Submit may read the disk, but waits for nothing else. It calls done once.
	Submit(req *wire.Request, done func(*wire.Response))
	// TryBrief is Submit that never blocks. If it would have to, it returns a function that goes on with the request.
	TryBrief(req *wire.Request, done func(*wire.Response)) (rest func())
	// Peek answers those current reads of keys that it can from memory, before it returns.
	Peek(keys [][]byte, answer func(i int, v rows.Entry, at hlc.Timestamp))
	// Prefetch makes requests for the keys cheaper, if they follow at once.
	Prefetch(keys [][]byte)
	// DiskWaits returns how many reads wait for the disk now.
	DiskWaits() int
	MovesSince(seq uint64) (moves []*wire.Move, next uint64)
}

// Config is what a Server needs.
type Config struct {
	Store Store
	// Router comes from route.NewNode.
	Router *route.Router
	// Reactor serves the streams. The default is one of the server's own.
	Reactor *reactor.Reactor
	// ClockOK reports whether the node's clock agrees with its peers' (T1). Nil means always.
	ClockOK func() bool
	// TakesLeases reports whether another store is there to be given a lease now. Nil means never.
	TakesLeases func(wire.StoreID) bool
	Logger      *slog.Logger
	// Admission is the node's budget.
	Admission *admission.Controller
	// Fetch gets the blocks that ingests offer, for which Disk must have room.
	Fetch wire.Fetcher
	Disk  *diskspace.Disk
	// May says why the node may not do something now. Nil means that it always may.
	May func(serving.Duty) error
	// MayBeStandby is a hint that the cluster is a standby. Nil means never.
	MayBeStandby func() bool
	// Meter may be nil.
	Meter Meter
}

// Meter measures requests.
type Meter interface {
	// Watch may wrap the done of a request that has waited so long for a worker.
	Watch(req *wire.Request, waited time.Duration, done func(*wire.Response)) func(*wire.Response)
	// CountGets is told of gets that were answered together, without Watch.
	CountGets(n int, took time.Duration)
	// Idle returns how long ago a request was last counted, other than a long read.
	Idle() time.Duration
	// Pick chooses at most one of a client's n requests for CountCall, and says how many it stands for.
	Pick(n int) (index, weight int)
	CountCall(caller string, weight int, reads, writes [][]byte)
	// CountHeld is told of each call that waits for its caller's rate or share.
	CountHeld(caller string, wait time.Duration)
}

// Server serves requests from streams and from the node's own router.
type Server struct {
	*directory.Directory
	Indexes      Indexes
	store        Store
	router       *route.Router
	reactor      *reactor.Reactor
	node         *route.NodeConfig
	clockOK      func() bool
	takesLeases  func(wire.StoreID) bool
	may          func(serving.Duty) error
	mayBeStandby func() bool
	meter        Meter
	coordinator  *coordinate.Coordinator
	tasks        *route.Tasks
	started      time.Time

	peekers       sync.Pool
	gaps          gapMeter
	admission     *admission.Controller
	workers, bulk workers
	long          longReads
	cold          coldReads
	offers        offers
	turns         turns
	commits       atomic.Int64 // those that have not been answered
	// unbudgeted counts, as calls, what clients' requests hold outside the budget.
	unbudgeted atomic.Int64
}

// Start starts a server and attaches it to the router.
func Start(config Config) *Server {
	s := &Server{
		Directory: directory.Start(config.Store, config.Router, cmp.Or(config.Logger, slog.New(slog.DiscardHandler))),
		store:     config.Store, router: config.Router, node: config.Router.Node(), clockOK: config.ClockOK, meter: config.Meter,
		coordinator:  coordinate.New(config.Router, config.Store),
		tasks:        route.NewTasks(),
		reactor:      cmp.Or(config.Reactor, reactor.New()),
		started:      time.Now(),
		takesLeases:  config.TakesLeases,
		may:          config.May,
		mayBeStandby: config.MayBeStandby,
		admission:    config.Admission,
		offers:       offers{fetch: config.Fetch, disk: config.Disk, taking: map[uint64][]func(*wire.Response){}},
	}
	if s.may == nil {
		s.may = func(serving.Duty) error { return nil }
	}
	s.turns.init(config.Admission)
	available := cores.Available()
	s.peekers.New = newPeeker
	s.workers.start(s, min(max(minWorkers, workersPerCore*available), maxWorkers))
	s.bulk.allowed, s.long.allowed = s.bulkWorkersAllowed, s.longWorkersAllowed
	s.bulk.start(s, max(minBulkWorkers, available))
	s.long.start(s, s.bulk.count)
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
// so its caller is free to give up. The request is part of something that has been admitted, unless it is bulk.
func (s *Server) Submit(req *wire.Request, done func(*wire.Response)) {
	if err := check(req); err != nil {
		done(wire.Failure(err))
		return
	}
	switch arrived := s.mono(); {
	case req.LongRead():
		s.submitLong(req, done)
	case req.Bulk():
		s.startBulk(req, done)
	case s.workers.stuck():
		done(sentAway())
	case !req.UsesCredit():
		s.workers.add(func() { s.submit(req, s.mono()-arrived, s.store.Submit, done) }, true)
	default:
		entry := s.admission.Enter(admission.Batches)
		s.workers.add(func() {
			afresh := func(req *wire.Request, waited time.Duration, to submitter) { s.submit(req, waited, to, done) }
			cold := coldBatch{server: s, arrived: arrived, afresh: afresh}
			afresh(req, s.mono()-arrived, cold.spare)
			cold.start()
			s.admission.Leave(entry, s.mono()-arrived, true)
		}, !req.Begins())
	}
}

// sentAway is the answer of a node whose disk hangs. It is about to lose its leases, so the other replicas are asked.
func sentAway() *wire.Response {
	probeStuck.Hit()
	return &wire.Response{Redirect: true}
}

// submitter is a way into the store.
type submitter func(req *wire.Request, done func(*wire.Response))

// submit serves a request that has been checked, unless it has waited for longer than its caller would.
func (s *Server) submit(req *wire.Request, waited time.Duration, to submitter, done func(*wire.Response)) {
	if s.meter != nil {
		done = s.meter.Watch(req, waited, done)
	}
	if done = heldToRoom(req, done); !s.setAsideForResults(req, waited, done) {
		s.dispatch(req, waited, to, done)
	}
}

func (s *Server) dispatch(req *wire.Request, waited time.Duration, to submitter, done func(*wire.Response)) {
	switch refusal := s.checkHolding(req); {
	case refusal != nil:
		turnDown(req, refusal, to, done)
	case req.Expired(waited):
		probeAbandoned.Hit()
		done(&wire.Response{Error: errExpired})
	case req.Commit != nil && req.Commit.Attempt == nil:
		s.commitInRoom(req, waited, to, done)
	case req.Settle.GetBarOrphan() && s.coordinator.Stalled(req.Settle.Attempt):
		probeStalled.Hit()
		req = req.CloneVT()
		req.Settle.Bar = true
		to(req, done)
	case req.Unlock.GetGone():
		s.coordinator.Abandon(req.Unlock.LockOwner)
		to(req, done)
	default:
		to(req, done)
	}
}

// checkHolding refuses to read or write users' keys, or to tell their time, while the node may not. The cluster's own tables, the upkeep
// of ranges and the ends of transactions go on, since the node may need them to serve again.
func (s *Server) checkHolding(req *wire.Request) error {
	uses := req.Get != nil || req.Scan != nil || req.History != nil || req.Export != nil || req.Refresh != nil || req.Prepare != nil ||
		req.Observe != nil && !req.Begun || req.Commit != nil && req.Commit.Attempt == nil || req.Settle != nil && req.Settle.Attempt == nil
	if !uses || !keys.IsData(req.Key) && !keys.IsTxn(req.Key) {
		return nil
	}
	return s.may(serving.HoldKeys)
}

// turnDown refuses a request, unless the store would have redirected it. The caller then still learns where the range stands.
func turnDown(req *wire.Request, refusal error, to submitter, done func(*wire.Response)) {
	to(&wire.Request{Key: req.Key, TimeoutMs: req.TimeoutMs, Describe: &wire.Describe{}}, func(resp *wire.Response) {
		if !resp.Redirect {
			resp = wire.Failure(refusal)
		}
		done(resp)
	})
}

// A commit's wait for a busy key is not the node's load: less credit would hold up the calls for all other keys, and leave
// that one idle. Only once the node has fewCommits does it count, which bounds those queues.
const fewCommits = 1024

// commit is given room for the entries of these indexes.
func (s *Server) commit(req *wire.Request, indexes []*wire.Index, room admission.Extension, waited time.Duration, to submitter, done func(*wire.Response)) {
	began := s.mono()
	entry := s.admission.Enter(admission.Commits)
	s.commits.Add(1)
	sent, unfit := withEntries(req, indexes)
	finish := func(resp *wire.Response) {
		room.Release()
		took := s.mono() - began
		if s.commits.Add(-1) < fewCommits {
			took = min(took, waited+took-time.Duration(resp.QueuedUs)*time.Microsecond)
		}
		s.admission.Leave(entry, took, resp.Error == nil && !resp.Redirect)
		if len(resp.LacksEntries) > 0 {
			s.commitAgain(req, resp.LacksEntries, unfit, waited+s.mono()-began, done)
			return
		}
		done(resp)
	}
	to(sent, func(resp *wire.Response) {
		if !resp.CrossesRanges {
			finish(resp)
			return
		}
		s.router.Learn(resp.Routes...)
		s.coordinator.Commit(sent, waited+s.mono()-began, resp.Timestamp, finish)
	})
}

// Settled returns a timestamp at or above every acknowledged commit, by waiting out the clocks.
func (s *Server) Settled(ctx context.Context) (hlc.Timestamp, error) {
	if s.clockOK != nil && !s.clockOK() {
		return 0, api.Errorf(api.Code_UNAVAILABLE, "the clock of node %d disagrees with its peers'", wire.NodeOf(s.node.Self))
	}
	// A standby's present is the time that it shows. No range takes a write before this one has stopped saying so.
	if s.mayBeStandby != nil && s.mayBeStandby() {
		if resp, err := s.router.Do(ctx, &wire.Request{Key: keys.BackedUp.Start, Observe: &wire.Observe{}}); err != nil || resp.Standby {
			return resp.GetTimestamp(), err
		}
	}
	return s.node.Clock.Settled(ctx)
}
