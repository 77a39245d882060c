// Package coordinate commits transactions that cross ranges.
//
// An attempt prepares the parts outside the anchor's range in parallel, and then commits the anchor's
// part. That one log entry is the decision. The other parts are resolved after the caller has its
// answer. A coordinator keeps nothing that matters: if it dies, whoever meets one of its parts asks
// the anchor, and the client sends the transaction again.
//
// The one rule is that parts are resolved only as the anchor has decided. So once an anchor's commit
// may be on its way, they are aborted only after the anchor has barred that attempt (X2).
package coordinate

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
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
	// maxParallel bounds the requests that one transaction has in flight.
	maxParallel = 64
)

var (
	probeRetried   = probe.New("attempt_made_again")
	probeInDoubt   = probe.New("attempt_settled_after_doubt")
	probeCommitted = probe.New("failed_attempt_found_commit")
	probeStranded  = probe.New("transaction_left_stranded_coordinator")
)

// Router is what a coordinator needs of the node's *route.Router.
type Router interface {
	Send(context.Context, *wire.Request) (resp *wire.Response, doubt bool, err error)
	Locate(ctx context.Context, key []byte, reverse bool) (*wire.Route, error)
	Time() hlc.Timestamp
}

// Store is what a coordinator needs of the node's replicas.
type Store interface {
	Lookup(key []byte, reverse bool) *wire.Route
}

// Coordinator runs a node's transactions across ranges. It is safe for concurrent use.
type Coordinator struct {
	router Router
	store  Store
	tasks  *route.Tasks
}

// New returns a coordinator.
func New(router Router, store Store) *Coordinator {
	return &Coordinator{router: router, store: store, tasks: route.NewTasks()}
}

// Close ends the transactions in progress, and leaves their parts for others to settle.
func (c *Coordinator) Close() { c.tasks.Close() }

// Commit starts a transaction, and calls done once, with the response for its client. It is urgent
// if others queue for its locks.
func (c *Coordinator) Commit(commit *wire.Commit, urgent bool, done func(*wire.Response)) {
	started := c.tasks.Go(func(ctx context.Context) {
		// A transaction that is sent again keeps its place in line.
		now := c.router.Time()
		t := transaction{router: c.router, commit: commit, priority: min(cmp.Or(commit.Id.Born, commit.Began, now), now)}
		if urgent {
			t.router = hurried{c.router}
		}
		age := min(time.Duration(now-t.priority), maxExtra)
		trying, giveUp := context.WithTimeout(ctx, patience+age+patiencePerMiB*time.Duration(commit.SizeVT()>>20))
		defer giveUp()
		if age < patience {
			defer time.AfterFunc(lookEvery, func() { c.watch(trying, commit.Id.Anchor, giveUp) }).Stop()
		}
		t.run(trying, ctx, done)
	})
	if !started {
		done(wire.Failure(api.Errorf(api.Code_UNAVAILABLE, "the node is shutting down")))
	}
}

// watch gives a transaction up once the store knows no holder for its anchor, which was served here when
// it came. The node may be cut off, and the client had better ask the others than wait out its patience.
func (c *Coordinator) watch(ctx context.Context, anchor []byte, giveUp func()) {
	for c.store.Lookup(anchor, false).GetHolder() != 0 {
		if !pace.Sleep(ctx, lookEvery) {
			return
		}
	}
	probeStranded.Hit()
	giveUp()
}

// hurried has requests skip all batching. A hot key's next turn waits for this transaction's prepares and
// its commit, and may then meet its parts.
type hurried struct{ Router }

func (r hurried) Send(ctx context.Context, req *wire.Request) (*wire.Response, bool, error) {
	req.Urgent = true
	return r.Router.Send(ctx, req)
}

// transaction is one copy of a client's commit.
type transaction struct {
	router   Router
	commit   *wire.Commit
	priority hlc.Timestamp
}

// run makes attempts until ctx ends, and resolves their parts until lifetime does.
func (t *transaction) run(ctx, lifetime context.Context, done func(*wire.Response)) {
	for failures := 1; ; failures++ {
		a := attempt{
			transaction: t,
			id:          &wire.Attempt{Nonce: rand.Uint64() | 1, Born: t.router.Time(), Priority: t.priority},
		}
		resp := a.run(ctx)
		if resp == nil && ctx.Err() != nil {
			resp = errContended()
		}
		if resp != nil {
			done(resp)
		}
		a.resolve(lifetime)
		if resp != nil {
			return
		}
		probeRetried.Hit()
		if !route.Backoff(ctx, failures) {
			done(errContended())
			return
		}
	}
}

func errContended() *wire.Response {
	return wire.Failure(api.Errorf(api.Code_UNAVAILABLE, "the transaction kept meeting older transactions or changing ranges"))
}

// send sends a request to the anchor's range.
func (t *transaction) send(ctx context.Context, req *wire.Request) (*wire.Response, bool, error) {
	req.Key = t.commit.Id.Anchor
	return t.router.Send(ctx, req)
}

// report returns the response for a failed attempt, or nil if another should be made. The failure may
// be the work of this very transaction, if an earlier copy of it has committed.
func (t *transaction) report(ctx context.Context, failure error) *wire.Response {
	ownID := t.commit.Id.Born == 0
	if ownID && api.HasCode(failure, api.Code_CONDITION_FAILED) {
		return t.storeFailedCondition(ctx, failure)
	}
	resp, _, err := t.send(ctx, &wire.Request{Settle: &wire.Settle{Id: t.commit.Id, Began: t.commit.Began}})
	switch {
	case ownID && (err == nil || api.HasCode(err, api.Code_CONDITION_FAILED)):
		// The ID has an outcome, so this stores nothing, but the anchor does compare the digests.
		return t.storeFailedCondition(ctx, err)
	case err == nil:
		probeCommitted.Hit()
		return &wire.Response{Timestamp: resp.Timestamp, Repeated: true}
	case !api.HasCode(err, api.Code_NOT_FOUND):
		return wire.Failure(err)
	case api.HasCode(failure, api.Code_ABORTED):
		return nil // only the attempt was barred
	default:
		return wire.Failure(failure)
	}
}

// storeFailedCondition makes a failed condition the outcome of a caller's own ID, unless that has one.
func (t *transaction) storeFailedCondition(ctx context.Context, failure error) *wire.Response {
	commit := &wire.Commit{Id: t.commit.Id, Digest: t.commit.Digest, Began: t.commit.Began, Txn: &wire.Txn{}, ConditionFailed: true}
	resp, _, err := t.send(ctx, &wire.Request{Commit: commit})
	switch {
	case err == nil:
		probeCommitted.Hit()
		return &wire.Response{Timestamp: resp.Timestamp, Rows: resp.Rows, Repeated: true}
	case failure != nil && api.HasCode(err, api.Code_CONDITION_FAILED):
		return wire.Failure(failure) // which names the key
	default:
		return wire.Failure(err)
	}
}
