// Package holder serves one range's requests for the length of one lease.
//
// A Holder is made when its lease record applies and is dropped when the lease ends, so nothing in it
// has to be reset, and whatever it must pass on goes through the log. Requests run on their callers'
// goroutines and never block: one that cannot go on is parked, or returns a Wait, and is tried again from the top.
// Writes become proposals, which the replica takes to Raft and reports back in the same order.
//
// Each kind of request has a type that serves it: reader, committer, importer, collector and reshaper. They share a
// core. The decisions are made by state machines that do no I/O: gate for the lease, pipeline for the log, shaper for
// splits, merges and changes of replicas, and package txn for transactions.
//
// There are two locks. The committer's is held across a write's disk reads, so that writes are evaluated
// one at a time without holding up reads. The core's guards everything else and is never held across I/O.
package holder

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/lease"
	"github.com/tallowmere/waybill/internal/ranges/txn"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

// Env is what all holders of a store share.
type Env struct {
	Store  wire.StoreID
	Engine *mvcc.Engine
	Clock  *hlc.Clock
	Mono   func() time.Duration
	// Heard reports whether another store has answered a heartbeat lately.
	Heard    func(wire.StoreID) bool
	DiskFull func(wire.StoreID) bool
	// TakeRoom, if set, reports whether a store's disk takes so many more bytes of what goes on when it is full. Bulk ones are a job's.
	TakeRoom func(store wire.StoreID, bytes int, bulk bool) bool
	// Burdened, if set, reports whether another store is catching up on heavy entries, in any range.
	Burdened func(store wire.StoreID, now time.Duration) bool
	// Disagreeing, if set, returns the stores whose clocks surely differ from this one's by more than is allowed.
	Disagreeing func() []wire.StoreID
	// Odd, if set, reports whether a majority has agreed against this store's rows of any of some keys.
	Odd func(span.Span) bool
	// Shuns, if set, reports whether this store may not work with another in a range that has the given replicas (R15, R16).
	Shuns func(wire.StoreID, *wire.Descriptor) bool
	// LostUntil, if set, returns the time before which a range may have lost history with its replicas' disks, or zero.
	LostUntil func(*wire.Descriptor) hlc.Timestamp
	// Writable, if set, says whether a range takes users' writes now, given the last stop that it has stored.
	Writable func(stopped hlc.Timestamp) (wait bool, refusal error)
	// Past, if set, has the eras that all ranges share.
	Past Past
	// Recovery, if set, knows of recoveries while the node runs.
	Recovery Recovery
	// Has, if set, reports whether all nodes have a feature.
	Has func(protocol.Feature) bool
	// Reached, if set, returns how far the logs of a range's voters are known to have come.
	Reached func(*wire.Descriptor) []*wire.Reached
	// Horizon says before when transactions must have been born for their outcomes to be gone.
	Horizon *atomic.Uint64
	// ShortHistory, if set, reports whether versions may be collected sooner than those outcomes.
	ShortHistory func() bool
	// AwaitedImports gets the ID of a promised import whenever a request waits for it, unless the channel is full.
	AwaitedImports chan uint64
	// PageBytes and PageScanned bound the work of one scan, export or clear.
	PageBytes, PageScanned int

	// filled says that the store has been seen to have a version of some user's key.
	filled atomic.Bool
}

// Holder serves one range under one lease. It is safe for concurrent use.
type Holder struct {
	core      core
	reader    reader
	committer committer
	importer  importer
	collector collector
	reshaper  reshaper
	// moved is used only by the replica's loop.
	moved *txn.Handover
}

// New returns the holder of a lease whose record has just applied, leaving the range in state m.
func New(env *Env, m command.Machine, records *txn.Records, quorum lease.Quorum, wake func(urgent bool)) (*Holder, error) {
	floor := m.Progress.Floor
	h := &Holder{core: core{env: env, records: records, term: m.Progress.LeaseTerm, wake: wake, written: floor, newest: m.Progress.Written}}
	c := &h.core
	c.start, c.highWater, c.odd = floor, lease.HighWaterFrom(floor), env.Odd
	c.open(m.State, quorum)
	c.births.AddAll(max(m.Progress.Born, m.State.Born))
	h.reader.core, h.committer.core, h.importer.core, h.collector.core, h.reshaper.core = c, c, c, c, c
	h.committer.since = max(floor, env.Clock.Now())
	h.reshaper.shaper = newShaper(env.Store, env.Heard, env.Mono())
	h.reshaper.shaper.burdened, h.reshaper.shaper.odd, h.reshaper.shaper.shuns = env.Burdened, env.Odd, env.Shuns
	h.reshaper.shaper.disagreeing = env.Disagreeing
	return h, h.committer.loadParts(m.State.Range.Span())
}

// Serve makes one try at a call.
func (h *Holder) Serve(c *Call) Wait {
	if c.Brief && !mayBeBrief(c.Request) {
		return again
	}
	if env := h.core.env; env.mayReadEmpty(c.Request) {
		if c.Brief {
			return again
		}
		env.lookForRows()
	}
	if c.Request.Scan == nil {
		prefetch.Struct(h)
	}
	defer h.core.resumeWoken()
	wait := h.serve(c)
	if wait.Pending() && c.awaiting != nil {
		wait = h.importer.pass(c, wait, h.serve)
	}
	if !wait.Parked && !wait.AtOnce() && c.party.Wants() {
		h.core.mu.Lock()
		defer h.core.mu.Unlock()
		h.core.txns.Withdraw(&c.party)
	}
	return wait
}

// mayBeBrief reports whether a request is small, and of a kind that gives up if it would need the disk.
func mayBeBrief(req *wire.Request) bool {
	if t := cmp.Or(req.Commit.GetTxn(), req.Prepare.GetTxn()); t != nil {
		return t.Small()
	}
	return req.Get != nil || req.Scan != nil || req.Resolve != nil || req.Finish != nil || req.Unlock != nil ||
		req.Describe != nil || req.TransferLease != nil
}

func (h *Holder) serve(c *Call) Wait {
	switch req, commits := c.Request, &h.committer; {
	case req.Get.GetRenews() != 0:
		return h.reader.renew(c)
	case req.Get != nil:
		return h.reader.get(c)
	case req.Commit != nil:
		return commits.evaluate(c, req.Commit.Txn, commits.decide)
	case req.Scan != nil:
		return h.reader.scan(c)
	case req.Prepare != nil:
		return commits.evaluate(c, req.Prepare.Txn, commits.vote)
	case req.Resolve != nil:
		return commits.endPart(c)
	case req.Finish != nil:
		return h.core.locked(c, commits.finishAttempt)
	case req.Settle != nil:
		return commits.settle(c)
	case req.Unlock != nil:
		return h.core.locked(c, h.reader.unlock)
	case req.Observe != nil:
		return h.reader.observe(c)
	case req.Refresh != nil:
		return h.reader.refresh(c)
	case req.History != nil:
		return h.reader.history(c)
	case req.Export != nil:
		return h.reader.export(c)
	case req.Witness != nil:
		return h.core.locked(c, h.reader.witness)
	case req.StopWrites != nil:
		return h.reader.stopWrites(c)
	case req.ImportStep != nil:
		return h.importer.importStep(c)
	case req.IndexStep != nil:
		return h.core.locked(c, h.importer.indexStep)
	case req.Split != nil, req.TransferLease != nil, req.ChangeReplicas != nil, req.MergeStep != nil:
		return h.core.locked(c, h.reshaper.serve)
	case req.Collect != nil:
		return h.collector.collect(c)
	case req.OwnIds != nil:
		return h.collector.ownIDs(c)
	case req.Describe != nil:
		return h.core.locked(c, h.reshaper.report)
	default:
		return c.fail(api.Errorf(api.Code_INVALID, "the request names no operation that this node knows"))
	}
}

// Idle does an export that needs neither the disk nor a wait to find no version in (since, until]. It returns the
// keys that this covers, which are none for any other export.
func (h *Holder) Idle(s span.Span, since, until hlc.Timestamp) span.Span {
	return h.reader.idle(s, since, until)
}

// History returns how much of the range's past is left.
func (h *Holder) History() History { return h.collector.history() }

// Expire removes the records of attempts born before horizon, and the outcomes under callers' own IDs
// that are a day older. It blocks, and must not run twice at once. What it leaves goes the next time.
func (h *Holder) Expire(ctx context.Context, ask Ask, horizon hlc.Timestamp) error {
	return h.collector.expire(ctx, ask, horizon)
}

// Placed returns when an operator last asked for the lease to be here, or the zero time.
func (h *Holder) Placed() time.Time {
	h.core.mu.Lock()
	defer h.core.mu.Unlock()
	return h.reshaper.placed
}
