// Package route takes requests to the holders of ranges. Go clients and nodes use the same Router.
//
// A Router keeps one stream to each node that it talks to, and all its callers share those streams'
// packets, which leave together at each flush. It finds holders through a table of routes, which redirects and the nodes'
// news of lease moves correct. The table is only a hint (R5): a wrong entry costs a round trip.
//
// Every request is safe to send again, so a call goes on through lease moves, splits and dead or
// silent nodes until it is served or its context ends. It then fails with UNAVAILABLE, or with
// OUTCOME_UNKNOWN if it is a commit that may have reached a holder.
//
// Each node grants the router credit, and calls beyond that wait here. One that does so until its context ends
// fails with OVERLOADED, and so does one that finds no credit once the router's backlog has grown for seconds,
// unless a failover may be why.
package route

import (
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/client/route/table"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// Router sends requests to the holders of their ranges. It is safe for concurrent use.
type Router struct {
	cluster  string
	rpc      rpc.Options
	node     *NodeConfig // nil in a client
	nodeList *nodeList   // nil in a node
	local    atomic.Pointer[ownNode]
	silent   atomic.Pointer[func(wire.StoreID) bool]

	table    *table.Table
	lookups  lookups
	detours  detours
	searches holderSearches
	lookouts lookouts
	waiters  sync.Pool
	batcher  batcher
	relays   relays
	retries  retries
	backlog  backlog
	strays   strays
	hedger   hedger
	starter  *admission.Starter
	cheap    atomic.Bool // the calls of a client's session were, when one was last sampled

	inquiryLimits inquiryLimits

	heardRun atomic.Uint64 // in a client

	started     time.Time
	clockOffset atomic.Int64 // the cluster's time when the router started
	manyRanges  atomic.Bool  // too many for Now to ask each
	observers   pace.Places

	links   atomic.Pointer[map[wire.StoreID]*link] // replaced, never changed
	linksMu sync.Mutex
	grid    atomic.Pointer[grid] // nil unless the router is a node's, in a large cluster
	asked   atomic.Pointer[link] // the one that questions for any node went to last
	used    chan struct{}        // a link has taken a call

	tasks *Tasks
}

// Members is a node's view of the cluster.
type Members interface {
	// Stores lists the stores that are members now, this one included.
	Stores() []wire.StoreID
	Address(wire.StoreID) (string, bool)
	// Live reports whether a store has given a sign of life lately.
	Live(wire.StoreID) bool
	// Slow reports whether a store's node says that it is much slower than its peers.
	Slow(wire.StoreID) bool
	// Changed returns a channel that is closed when a member joins, leaves, moves or is heard again.
	Changed() <-chan struct{}
}

// NodeConfig describes the node that a router runs in.
type NodeConfig struct {
	// Cluster is the cluster's ID. A router talks to no node of another cluster.
	Cluster string
	Self    wire.StoreID
	Clock   *hlc.Clock
	Members Members
	// Run returns the cluster's run, or none while the node cannot be sure of it.
	Run func() run.Run
	RPC rpc.Options
	// DirectPeers is how many other nodes there may be before requests go by a grid. Zero means the default.
	DirectPeers int
	// OtherAddresses, if set, returns addresses that are the cluster's, though no member may have them.
	OtherAddresses func() []string
	// GivenUp, if set, returns the stores that recoveries have given up.
	GivenUp func() []wire.StoreID
	// FencedAt, if set, returns the time as of which a standby has taken over, or zero.
	FencedAt func() uint64
	// Hedging, if set, reports whether the node's followers answer hedged reads.
	Hedging func() bool
	// Cells, if set, numbers the cell of each store, from 1.
	Cells func() map[wire.StoreID]uint32
}

// Local is the node that a router runs in, which it reaches without the network.
type Local interface {
	// Submit does not wait, even for the disk. It calls done once, and may keep req.
	Submit(req *wire.Request, done func(*wire.Response))
	// Credits is told how much the router has in flight, and returns what it may have.
	Credits(inFlight admission.Weights) admission.Credits
	// Settled waits out the bound on clock offsets.
	Settled(context.Context) (hlc.Timestamp, error)
	NewRangeID(context.Context) (uint64, error)
}

var (
	errClosed   = api.Errorf(api.Code_UNAVAILABLE, "the client or node is shutting down")
	errStarting = api.Errorf(api.Code_UNAVAILABLE, "this node is still starting")
)

func newRouter(options rpc.Options, node *NodeConfig) *Router {
	r := &Router{
		observers: pace.NewPlaces(observersAtOnce, longestSettling),
		node:      node,
		rpc:       options,
		table:     table.New(),
		lookups:   lookups{misses: pace.NewQueue(maxLookups), refreshes: make(chan struct{}, maxRefreshes), pageDue: make(chan struct{}, 1)},
		used:      make(chan struct{}, 1),
		started:   time.Now(),
		batcher:   batcher{pacer: pace.New(narrowHold)},
		searches:  holderSearches{searches: map[uint64]*search{}},
		lookouts:  lookouts{byRange: map[table.Hint]<-chan struct{}{}},
		tasks:     NewTasks(),
		starter:   admission.NewStarter(),
	}
	r.waiters.New = func() any { return &waiter{ended: make(chan struct{}, 1)} }
	r.relays.seed, r.batcher.relays = maphash.MakeSeed(), &r.relays
	r.retries.init()
	r.hedger.tokens, r.inquiryLimits = mostHedges, newInquiryLimits()
	r.links.Store(&map[wire.StoreID]*link{})
	r.tasks.Go(r.watchLinks)
	r.tasks.Go(r.batcher.run)
	return r
}

// NewNode returns a node's router. Its calls wait until Attach.
func NewNode(config NodeConfig) *Router {
	r := newRouter(config.RPC, &config)
	r.cluster, r.rpc.Cluster = config.Cluster, config.Cluster
	return r
}

// HeedSilence has a node's router leave the peers that its store finds silent. Replication shows that sooner than the router's own streams.
func (r *Router) HeedSilence(silent func(wire.StoreID) bool) { r.silent.Store(&silent) }

// FoundSilent reports whether it does so with a store at present.
func (r *Router) FoundSilent(store wire.StoreID) bool {
	silent := r.silent.Load()
	return silent != nil && (*silent)(store)
}

// Node returns what NewNode was given, or nil in a client.
func (r *Router) Node() *NodeConfig { return r.node }

// Close fails the calls in progress and ends the router's goroutines.
func (r *Router) Close() { r.tasks.Close() }

// Closed reports whether Close has been called.
func (r *Router) Closed() bool { return r.tasks.ctx.Err() != nil }

// WhileOpen returns a context that also ends when the router is closed.
func (r *Router) WhileOpen(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(r.tasks.ctx, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// Stores lists the cluster's stores. A client's list may be some seconds old.
func (r *Router) Stores() []wire.StoreID {
	if r.node != nil {
		return r.node.Members.Stores()
	}
	return r.nodeList.stores()
}

// Slow reports whether a store's node is known to be much slower than its peers. Only a node's router knows.
func (r *Router) Slow(store wire.StoreID) bool { return r.node != nil && r.node.Members.Slow(store) }

// CachedGeneration returns the generation of the range that Cached would, or zero. It decodes no route.
func (r *Router) CachedGeneration(key []byte) uint64 { return r.table.Hint(key, false).Generation() }

func (r *Router) mono() time.Duration { return time.Since(r.started) }

func (r *Router) isSelf(store wire.StoreID) bool { return r.node != nil && store == r.node.Self }
