// Package holder serves one range's requests for the length of one lease.
//
// A Holder is made when its lease record applies and is dropped when the lease ends, so nothing in it
// has to be reset, and whatever it must pass on goes through the log. Requests run on their callers'
// goroutines and never block: one that cannot go on returns a Wait and is tried again from the top.
// Writes become proposals, which the replica takes to Raft and reports back in the same order.
//
// There are two locks. evaluating is held across a write's disk reads, so that writes are evaluated
// one at a time without holding up reads. mu guards everything else and is never held across I/O.
package holder

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/lease"
	"github.com/tallowmere/waybill/internal/ranges/txn"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

var (
	metHandoff  = probe.New("request_met_handoff")
	metPause    = probe.New("request_met_range_change")
	metFreeze   = probe.New("request_met_frozen_range")
	metFloor    = probe.New("request_waited_for_floor")
	metNoCover  = probe.New("request_met_lapsed_lease")
	writeRaced  = probe.New("write_raced_handoff")
	readRetried = probe.New("read_overtaken_by_range_change")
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
	// Horizon says before when transactions must have been born for their outcomes to be gone.
	Horizon *atomic.Uint64
	// PageBytes and PageScanned bound the work of one scan, export or clear.
	PageBytes, PageScanned int
}

// Holder serves one range under one lease. It is safe for concurrent use.
type Holder struct {
	env  *Env
	term uint64
	// records is the replica's.
	records *txn.Records
	// wake asks the replica to call Take and Tick, and says whether others queue behind the work.
	wake func(urgent bool)
	// start is the floor at which the lease began. Nothing is served until the clock has passed it.
	start hlc.Timestamp
	// version rises whenever the state changes or the lease ends.
	version atomic.Uint64

	evaluating sync.Mutex

	mu        sync.Mutex
	state     *command.State
	stopped   bool
	quorum    lease.Quorum
	cover     lease.Cover
	highWater lease.HighWater
	// written is at or above every version, applied or proposed.
	written hlc.Timestamp
	// newest is at or above every stored version, and unlike written does not rise when the lease moves.
	newest    hlc.Timestamp
	births    txn.Births
	txns      txn.Scheduler
	log       pipeline
	followers followerState
	// merging says that a task is seeing to the range's merge.
	merging bool
	placed  time.Time
}

// New returns the holder of a lease whose record has just applied, leaving the range in state m.
func New(env *Env, m command.Machine, records *txn.Records, quorum lease.Quorum, wake func(urgent bool)) (*Holder, error) {
	floor := m.Progress.Floor
	h := &Holder{
		env: env, records: records, term: m.Progress.LeaseTerm, wake: wake, start: floor,
		state: m.State, quorum: quorum, highWater: lease.HighWaterFrom(floor), written: floor, newest: m.Progress.Written,
	}
	h.followers.wanted, h.followers.keepUntil = env.Mono(), env.Mono()+heirPatience
	h.births.AddAll(max(m.Progress.Born, m.State.Born))
	return h, h.loadParts(m.State.Range.Span())
}

// Serve makes one try at a call.
func (h *Holder) Serve(c *Call) Wait {
	wait := h.serve(c)
	if wait.Pending() && c.awaiting != nil {
		return h.passImport(c, wait)
	}
	return wait
}

func (h *Holder) serve(c *Call) Wait {
	switch req := c.Request; {
	case req.Get != nil:
		return h.get(c)
	case req.Commit != nil:
		return h.commit(c)
	case req.Scan != nil:
		return h.scan(c)
	case req.Prepare != nil:
		return h.prepare(c)
	case req.Resolve != nil:
		return h.locked(c, h.resolve)
	case req.Finish != nil:
		return h.locked(c, h.finishAttempt)
	case req.Settle != nil:
		return h.settle(c)
	case req.Unlock != nil:
		return h.locked(c, h.unlock)
	case req.Observe != nil:
		return h.observe(c)
	case req.Refresh != nil:
		return h.refresh(c)
	case req.History != nil:
		return h.history(c)
	case req.Export != nil:
		return h.export(c)
	case req.Witness != nil:
		return h.locked(c, h.witness)
	case req.ImportStep != nil:
		return h.importStep(c)
	case req.Split != nil:
		return h.locked(c, h.split)
	case req.TransferLease != nil:
		return h.locked(c, h.transferLease)
	case req.ChangeReplicas != nil:
		return h.locked(c, h.changeReplicas)
	case req.MergeStep != nil:
		return h.locked(c, h.mergeStep)
	case req.Collect != nil:
		return h.collect(c)
	case req.OwnIds != nil:
		return h.ownIDs(c)
	case req.Describe != nil:
		return h.locked(c, func(*Call, hlc.Timestamp) verdict { return h.describe() })
	default:
		return c.fail(api.Errorf(api.Code_INVALID, "the request names no operation that this node knows"))
	}
}

// step is a part of a request that runs under mu, once the lease is known to cover the clock's
// reading and the next write.
type step func(c *Call, now hlc.Timestamp) verdict

func (h *Holder) locked(c *Call, run step) Wait { return c.conclude(h.admitted(c, run)) }

func (h *Holder) admitted(c *Call, run step) verdict {
	now, mono := h.env.Clock.Now(), h.env.Mono()
	h.mu.Lock()
	defer h.mu.Unlock()
	if wait := h.admit(c.Request, now, mono); wait.Pending() {
		return waitFor(wait)
	}
	v := run(c, now)
	if v.wait.Pending() {
		h.flush() // It may be waiting for a proposal that was kept back.
	}
	return v
}

func (h *Holder) admit(req *wire.Request, now hlc.Timestamp, mono time.Duration) Wait {
	switch {
	case h.stopped:
		metHandoff.Hit()
		return Wait{For: longestWait, Unserved: true}
	case h.log.pause != nil:
		metPause.Hit()
		return Wait{On: h.log.pause.ended(), For: longestWait, Unserved: !h.covered(mono, 0)}
	case !Addresses(req, h.state.Range.Span()):
		return soon
	case h.state.FrozenFor != 0 && req.MergeStep == nil:
		metFreeze.Hit()
		return Wait{For: 5 * time.Millisecond, Unserved: true}
	case now < h.start:
		metFloor.Hit()
		return waitForClock(now, h.start)
	case !h.covered(mono, h.highWater.Next(now)):
		metNoCover.Hit()
		h.wake(false)
		return Wait{For: 5 * time.Millisecond, Unserved: true}
	}
	return answered
}

// covered reports whether a majority's support allows serving at ts (L4). A grant is a promise, so
// the last one seen is good until it runs out.
func (h *Holder) covered(mono time.Duration, ts hlc.Timestamp) bool {
	if !h.cover.Allows(mono, ts) {
		h.cover = h.quorum.Cover()
	}
	return h.cover.Allows(mono, ts)
}

// Addresses reports whether a request is for the range with the given bounds (R5).
func Addresses(req *wire.Request, bounds span.Span) bool {
	if req.Reverse() {
		return string(bounds.Start) < string(req.End) && string(req.End) <= string(bounds.End)
	}
	return bounds.Contains(req.Key)
}

func waitForClock(now, ts hlc.Timestamp) Wait { return Wait{For: hlc.Pause(now, ts)} }

// reach lets a request go on at a timestamp that a client named, once the range has got there by
// itself. A client can thus neither raise a clock nor push writes into the future (T1).
func (h *Holder) reach(req *wire.Request, ts, now hlc.Timestamp) verdict {
	oldest := h.state.Oldest
	if ts < oldest {
		oldest = h.state.OldestIn(req.Span())
	}
	if ts < oldest || ts > hlc.Add(h.highWater.Present(now), hlc.MaxOffset) {
		return refuse(notCovered(ts, oldest, now))
	}
	if ts > h.highWater.Present(now) {
		return waitFor(waitForClock(now, ts))
	}
	return verdict{}
}

func notCovered(ts, oldest, now hlc.Timestamp) error {
	err := api.Errorf(api.Code_NOT_COVERED, "the time %s is not covered: the cluster covers %s to %s",
		showTime(ts), showTime(oldest), showTime(now))
	err.Windows = []*api.Window{{Start: oldest, End: now}}
	return err
}

// adopt lets a request go on with a timestamp that another holder chose.
func (h *Holder) adopt(ts hlc.Timestamp) verdict {
	if !h.env.Clock.Observe(ts) || !h.covered(h.env.Mono(), ts) {
		return waitFor(Wait{For: 10 * time.Millisecond})
	}
	return verdict{}
}

func showTime(ts hlc.Timestamp) string { return hlc.Time(min(ts, hlc.Max)).Format(time.RFC3339Nano) }

func (h *Holder) describe() verdict {
	route := &wire.Route{Range: h.state.Range, Holder: h.env.Store, Term: h.term}
	return respond(&wire.Response{Routes: []*wire.Route{route}})
}

// SetQuorum tells the holder of new backers.
func (h *Holder) SetQuorum(q lease.Quorum) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.quorum = q
}

// Stop ends serving for good, and returns the high-water mark.
func (h *Holder) Stop() hlc.Timestamp {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stop()
	return h.highWater.Summary()
}

func (h *Holder) stop() {
	h.stopped = true
	h.version.Add(1)
	h.txns.Clear()
}

// Ask sends a request to whichever store serves it.
type Ask func(context.Context, *wire.Request) (*wire.Response, error)

// Task is work with other ranges, to be run in the background. If it fails, a later Tick returns it again.
type Task func(context.Context, Ask)

// Tick does the holder's upkeep, and reports whether it needs further ticks.
func (h *Holder) Tick(followers Followers) (tasks []Task, busy bool) {
	now, mono := h.env.Clock.Now(), h.env.Mono()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.followers.Followers = followers
	if h.stopped {
		return nil, true
	}
	if h.log.pause == nil && now >= h.start && h.covered(mono, h.highWater.Next(now)) {
		h.finishReplicaChange(mono)
	}
	if mono >= h.log.keptUntil {
		h.flush()
	}
	h.txns.Queue.Sweep(mono)
	busy = len(h.log.waiting) > 0 || !h.txns.Queue.Empty() || !h.state.Range.Settled() || h.state.Merge != nil || h.state.FrozenFor != 0 || !h.txns.Intents.Empty()
	return append(h.abandonedParts(mono), h.mergeTask()...), busy
}
