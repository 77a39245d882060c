// Package coordinate commits transactions that cross ranges.
//
// The anchor's holder has tried its own part and queued it. An attempt prepares the parts outside that
// range in parallel, and then commits the anchor's part. That one log entry is the decision. The other parts are resolved after the caller has its
// answer. A coordinator keeps nothing that matters: if it dies, whoever meets one of its parts asks
// the anchor, and the client sends the transaction again.
//
// An attempt is a state machine. Its requests' answers drive it, so a small transaction needs no goroutine or timer
// while nothing goes wrong.
//
// The one rule is that parts are resolved only as the anchor has decided. So once an anchor's commit
// may be on its way, they are aborted only after the anchor has barred that attempt (X2).
package coordinate

import (
	"cmp"
	"context"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/client/route"
)

const (
	// A coordinator hands a transaction back after patience. Large transactions, and those that have been
	// handed back, get longer, so that a slow machine finishes them in the end.
	patience       = 2 * time.Second
	patiencePerMiB = time.Second
	maxExtra       = 20 * time.Second
	// lookEvery is how often a young transaction's coordinator looks whether it has been cut off.
	lookEvery = 100 * time.Millisecond

	resolveTimeout = 15 * time.Second
)

var probeStranded = probe.New("transaction_left_stranded_coordinator")

// Router is what a coordinator needs of the node's *route.Router.
type Router interface {
	Send(context.Context, *wire.Request) (resp *wire.Response, doubt bool, err error)
	Try(route *wire.Route, req *wire.Request, done func(served *wire.Response, doubt bool)) (sent bool)
	Conclude(*wire.Response) (served *wire.Response, doubt bool)
	Cached(key []byte, reverse bool) *wire.Route
	Locate(ctx context.Context, key []byte, reverse bool) (*wire.Route, error)
	Absent(key []byte) bool
	FoundSilent(wire.StoreID) bool
	Time() hlc.Timestamp
	Node() *route.NodeConfig
}

// Store is what a coordinator needs of the node's replicas.
type Store interface {
	Lookup(key []byte, reverse bool) *wire.Route
	// SubmitBrief never blocks. It calls done once.
	SubmitBrief(req *wire.Request, done func(*wire.Response))
	// AskPeer calls done once, with nil if no answer comes, unless it reports that it cannot send the request.
	AskPeer(to wire.StoreID, req *wire.Request, done func(*wire.Response)) (sent bool)
}

// Coordinator runs a node's transactions across ranges. It is safe for concurrent use.
type Coordinator struct {
	self       wire.StoreID
	router     Router
	store      Store
	tasks      *route.Tasks
	callers    callers
	contention contention
}

// New returns a coordinator.
func New(router Router, store Store) *Coordinator {
	return &Coordinator{self: router.Node().Self, router: router, store: store, tasks: route.NewTasks(),
		callers: callers{born: time.Now(), waiting: map[uint64][]*wait{}}}
}

// Close ends the transactions in progress, and leaves their parts for others to settle.
func (c *Coordinator) Close() { c.tasks.Close() }

// Commit starts the transaction of a request that has waited here for some time, and calls done once, with the response
// for its client. If it has commits ahead of it at its anchor, eldest is before any of them began.
// Commit never blocks, and nor may done.
func (c *Coordinator) Commit(req *wire.Request, waited time.Duration, eldest hlc.Timestamp, done func(*wire.Response)) {
	commit := req.Commit
	// A transaction that is sent again, or runs again, keeps its place in line.
	now := c.router.Time()
	sent := min(cmp.Or(commit.Id.Born, commit.Began, now), now)
	t := &transaction{Coordinator: c, done: done, since: min(cmp.Or(commit.Txn.Claim.GetSince(), commit.Since, sent), now), eldest: eldest, small: commit.Txn.Small()}
	t.run = req.Run
	t.commit, t.urgent, t.early = commit, req.Urgent, commit.Txn.Early() != nil && !commit.Txn.Claim.GetSeveral()
	age := min(time.Duration(now-sent), maxExtra)
	t.came = time.Now().Add(-waited)
	t.young, t.deadline = age < patience, t.came.Add(waited+patience+age)
	if !t.small {
		t.deadline = t.deadline.Add(patiencePerMiB * time.Duration(commit.SizeVT()>>20))
	}
	if t.wanted = t.deadline; req.TimeoutMs != 0 {
		t.wanted = t.came.Add(time.Duration(req.TimeoutMs) * time.Millisecond)
	}
	t.start()
}

// watch gives a transaction up once the store knows no holder for its anchor, or a silent one. That was served here when
// it came. The node may be cut off, and the client had better ask the others than wait out its patience.
func (c *Coordinator) watch(ctx context.Context, anchor []byte, giveUp func()) *time.Timer {
	return time.AfterFunc(lookEvery, func() {
		switch holder := c.store.Lookup(anchor, false).GetHolder(); {
		case ctx.Err() != nil:
		case holder != 0 && !c.router.FoundSilent(holder):
			c.watch(ctx, anchor, giveUp)
		default:
			probeStranded.Hit()
			giveUp()
		}
	})
}
