// Package coordinate commits transactions that cross ranges.
//
// The anchor's holder has tried its own part and queued it. An attempt prepares the parts outside that
// range in parallel, and then commits the anchor's part. That one log entry is the decision. The other parts are resolved after the caller has its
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

var (
	probeRetried   = probe.New("attempt_made_again")
	probeInDoubt   = probe.New("attempt_settled_after_doubt")
	probeCommitted = probe.New("failed_attempt_found_commit")
	probeStranded  = probe.New("transaction_left_stranded_coordinator")
)

// Router is what a coordinator needs of the node's *route.Router.
type Router interface {
	Send(context.Context, *wire.Request) (resp *wire.Response, doubt bool, err error)
	TryAll(ctx context.Context, tries []*route.Try, serve func(*wire.Request, func(*wire.Response)))
	Locate(ctx context.Context, key []byte, reverse bool) (*wire.Route, error)
	Time() hlc.Timestamp
}

// Store is what a coordinator needs of the node's replicas.
type Store interface {
	Lookup(key []byte, reverse bool) *wire.Route
	Submit(req *wire.Request, done func(*wire.Response))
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
		t := transaction{Coordinator: c, commit: commit, priority: min(cmp.Or(commit.Id.Born, commit.Began, now), now)}
		// Those who queue behind an early read do not wait for its commit.
		t.urgent = urgent && commit.Txn.Early() == nil
		age := min(time.Duration(now-t.priority), maxExtra)
		trying, giveUp := context.WithTimeout(ctx, patience+age+patiencePerMiB*time.Duration(commit.SizeVT()>>20))
		defer giveUp()
		if age < patience {
			defer c.watch(trying, commit.Id.Anchor, giveUp).Stop()
		}
		t.run(trying, ctx, done)
	})
	if !started {
		done(wire.Failure(api.Errorf(api.Code_UNAVAILABLE, "the node is shutting down")))
	}
}

// watch gives a transaction up once the store knows no holder for its anchor, which was served here when
// it came. The node may be cut off, and the client had better ask the others than wait out its patience.
func (c *Coordinator) watch(ctx context.Context, anchor []byte, giveUp func()) *time.Timer {
	return time.AfterFunc(lookEvery, func() {
		switch {
		case ctx.Err() != nil:
		case c.store.Lookup(anchor, false).GetHolder() != 0:
			c.watch(ctx, anchor, giveUp)
		default:
			probeStranded.Hit()
			giveUp()
		}
	})
}

// transaction is one copy of a client's commit.
type transaction struct {
	*Coordinator
	commit   *wire.Commit
	priority hlc.Timestamp
	// urgent has its requests skip all batching, because a hot key's next turn waits for them.
	urgent bool
	// hot is a key that one of its ranges has called contended.
	hot []byte
}

func (t *transaction) noteHot(resp *wire.Response) {
	if key := resp.GetHotKey(); len(key) > 0 {
		t.hot = key
	}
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
		if a.committed == 0 {
			a.finish(nil)
		}
		if resp != nil {
			resp.HotKey = t.hot
			done(resp)
		}
		a.resolve(lifetime)
		if resp != nil {
			return
		}
		probeRetried.Hit()
		if !route.Soon.Wait(ctx, failures) {
			done(errContended())
			return
		}
	}
}

func errContended() *wire.Response {
	return wire.Failure(api.Errorf(api.Code_UNAVAILABLE, "the transaction kept meeting older transactions or changing ranges"))
}

// report returns the response for a failed attempt, or nil if another should be made. The failure may
// be the work of this very transaction, if an earlier copy of it has committed.
func (t *transaction) report(ctx context.Context, failure error) *wire.Response {
	ownID := t.commit.Id.Born == 0
	if ownID && api.HasCode(failure, api.Code_CONDITION_FAILED) {
		return t.storeFailedCondition(ctx, failure)
	}
	x := t.send(ctx, &wire.Request{Settle: &wire.Settle{Id: t.commit.Id, Began: t.commit.Began}})
	switch resp, err := x.resp, x.err; {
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
	x := t.send(ctx, &wire.Request{Commit: commit})
	switch resp, err := x.resp, x.err; {
	case err == nil:
		probeCommitted.Hit()
		return &wire.Response{Timestamp: resp.Timestamp, Rows: resp.Rows, Repeated: true}
	case failure != nil && api.HasCode(err, api.Code_CONDITION_FAILED):
		return wire.Failure(failure) // which names the key
	default:
		return wire.Failure(err)
	}
}
