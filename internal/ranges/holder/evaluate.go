package holder

import (
	"cmp"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

var (
	attemptYielded = probe.New("attempt_yielded")
	writeRaced     = probe.New("write_raced_handoff")
	usedUnapplied  = probe.New("commit_used_unapplied_write")
)

// committer serves commits, and the prepares, resolutions and inquiries of transactions across ranges.
type committer struct {
	*core
	evaluating sync.Mutex
	// since is about when the lease began.
	since hlc.Timestamp
	// dropped has the aborted parts whose pieces are yet to be told.
	dropped []*command.Part
}

// evaluation is a commit or prepare between its admission and its proposal. The evaluating lock is
// held throughout, so no new intent can appear.
type evaluation struct {
	plan    *txn.Plan
	state   *command.State
	version uint64
	brief   bool
	// noRoom is set if a replica's disk is nearly full.
	noRoom error
	// stopped is set if the cluster takes no writes.
	stopped error
	// unfit is the call's.
	unfit error
	// commit is nil for a prepare.
	commit *wire.Commit
	// written is at or above every version in the range.
	written hlc.Timestamp
	// unapplied holds the writes in flight that the plan's lookups must see.
	unapplied map[string]*wire.Row
	// contested is a key on which the plan conflicts, once one is known.
	contested []byte
	// source is a transaction whose write the plan read early, and whose stored outcome must show that it committed.
	source *wire.TxnID
	// trial is the commit as it would be queued, if this is only a trial. Its lookups then see the writes
	// expected of those ahead of it.
	trial    *txn.Queued
	expected map[string]*wire.Row
}

// evaluate runs a commit or prepare, after those that came before it.
func (h *committer) evaluate(c *Call, t *wire.Txn, run func(*Call, *txn.Plan) verdict) Wait {
	plan, err := c.planOf(t)
	if err != nil {
		return c.fail(err)
	}
	if !c.Brief {
		h.evaluating.Lock()
	} else if !h.evaluating.TryLock() {
		return again
	}
	v := run(c, plan)
	h.evaluating.Unlock()
	return c.conclude(v)
}

// enter makes a plan wait until nothing under way stands against it, unless it is already known to conflict
// on the contested key. The attempt is nil unless it is under way (X10). It runs under mu.
func (h *committer) enter(c *Call, plan *txn.Plan, attempt *wire.Attempt, contested []byte, now hlc.Timestamp) (evaluation, verdict) {
	// A hot key always has a write in flight, so a doomed commit cannot wait until there is none.
	if in := c.overtaker; contested == nil && in != nil && in.Durable && in.Timestamp > plan.Txn.ReadTimestamp {
		contested = in.Overwrites(plan)
	}
	e := evaluation{plan: plan, brief: c.Brief, state: h.state, version: h.version.Load(), written: h.written, noRoom: h.checkDisks(), contested: contested}
	e.commit, e.unfit = c.Request.Commit, c.unfit
	var wait bool
	if wait, e.stopped = h.checkStopped(c); wait {
		return e, waitFor(soon)
	}
	if contested != nil {
		return e, verdict{}
	}
	if ts := plan.Txn.ReadTimestamp; len(plan.Txn.Reads) > 0 && ts >= h.state.Oldest {
		if v := h.reach(c.Request, ts, now); v.stops() {
			return e, v
		}
		h.highWater.Record(ts)
	}
	if h.planAwaits(c, plan) {
		return e, waitFor(soon)
	}
	switch in := h.txns.Intents.Blocker(plan); {
	case in == nil:
		e.unapplied, e.source = h.txns.Intents.Unapplied(plan), h.unknownSource(plan, false)
		return e, h.log.room()
	case in.Part == nil && plan.Txn.Claim != nil, in.Written():
		e.contested = in.Overwrites(plan)
		return e, verdict{}
	case txn.Yields(attempt, in) || h.txns.Intents.YieldsBehind(attempt, in):
		return e, yield()
	case attempt != nil && outOfReach(in, h.env.Mono()):
		anchorOutOfReach.Hit()
		return e, yield()
	case in.Part == nil:
		c.overtaker = in
		return e, await(in.Gone())
	default:
		h.txns.NoteAwaited(in.Overwrites(plan))
		return e, await(h.txns.AwaitPart(&c.party, plan, in, h.env.Mono()))
	}
}

// unknownSource returns an evaluation's source.
func (h *committer) unknownSource(plan *txn.Plan, trial bool) *wire.TxnID {
	if id := plan.Txn.Early().SourceID(); id != nil && !h.txns.Precedes(id, trial) {
		return id
	}
	return nil
}

func yield() verdict {
	attemptYielded.Hit()
	return respond(&wire.Response{Yielded: true})
}

// run executes the plan, and takes room for what is then to be stored.
func (h *committer) run(e *evaluation) ([]*wire.Row, error) {
	results, err := h.execute(e)
	keepsRefusal := e.commit != nil && e.commit.Id.Born == 0 && api.HasCode(err, api.Code_CONDITION_FAILED)
	if err == nil || keepsRefusal {
		if err := h.chargeRoom(e, results); err != nil {
			return nil, err
		}
	}
	return results, err
}

// execute validates the plan's reads and runs it against the present versions (X1).
func (h *committer) execute(e *evaluation) ([]*wire.Row, error) {
	if err := cmp.Or(e.stopped, h.writable(e)); err != nil {
		return nil, err
	}
	if ts := e.plan.Txn.ReadTimestamp; e.contested != nil && len(e.plan.Txn.Reads) > 0 && ts < e.state.Oldest {
		return nil, notCovered(ts, e.state.Oldest, h.env.Clock.Now()) // for the reason given at unchanged
	}
	if e.contested != nil {
		return nil, txn.Conflict(e.contested)
	}
	if err := h.validate(e); err != nil {
		return nil, err
	}
	return e.plan.Run(func(key []byte) (*wire.Row, error) {
		if row := cmp.Or(e.expected[string(key)], e.unapplied[string(key)]); row != nil {
			usedUnapplied.Hit()
			return row, nil
		}
		v, err := h.env.Engine.Reads(e.brief).Get(key, hlc.Max, e.state.Committed)
		if err == nil && absent(v) {
			err = checkFilled(e.state, span.Span{Start: key}, hlc.Max)
		}
		return &wire.Row{Key: key, Value: v.Value, Timestamp: v.Timestamp, Deleted: v.Deleted}, err
	})
}

func (h *committer) validate(e *evaluation) error {
	if e.source != nil {
		outcome, err := outcomes{h.core, e.state, nil, e.brief}.read(command.OutcomeRecord(e.source))
		if err != nil {
			return err
		} else if outcome == nil || outcome.Refusal != nil {
			return txn.Conflict(e.source.Anchor)
		}
	}
	if t := e.plan.Txn; t.ReadTimestamp < e.written {
		for _, read := range t.Reads {
			if err := h.unchanged(e.brief, e.state, read, t.ReadTimestamp, hlc.Max); err != nil {
				e.contested = read.Start
				return err
			}
		}
	}
	return e.unfit
}

func (h *committer) writable(e *evaluation) error {
	for _, w := range e.plan.Writes {
		if imp := e.state.Undecided(w.Key, nil, (*command.Import).Excludes); imp != nil {
			return api.Errorf(api.Code_SPAN_BUSY, "key %q takes no writes until job %d, a restore or replacement, has ended", keys.Bare(w.Key), imp.Id)
		}
		if !w.Deleted && keys.IsData(w.Key) && e.noRoom != nil {
			return e.noRoom
		}
	}
	return nil
}

// leave ends an evaluation with a step that runs only if the range is still as it was at the start,
// and gives up the transaction's locks, unless they last until its decision.
func (h *committer) leave(c *Call, e evaluation, last step) verdict {
	v := h.admitted(c, func(c *Call, now hlc.Timestamp) verdict {
		if h.version.Load() != e.version {
			return waitFor(again)
		}
		lasts := h.txns.Lasts(&c.party, e.plan)
		if !lasts && !h.txns.Locks.Empty() {
			h.txns.Release(&c.party, e.plan, h.env.Mono())
		}
		v := last(c, now)
		queued := e.trial != nil && h.txns.Queue.Find(e.trial.ID) != nil
		if lasts {
			if prepare := c.Request.Prepare; queued || prepare != nil && h.txns.Intents.Part(c.Request.Key, prepare.Attempt.Nonce) != nil {
				return v
			}
			h.txns.Release(&c.party, e.plan, h.env.Mono())
		}
		// What a scan has read is not safe in the queue, so its locks stay until the decision.
		if owner := e.plan.Txn.LockOwner; owner != 0 && !queued {
			h.txns.Spans.Release(owner, h.env.Mono())
		}
		return v
	})
	if v.wait.Unserved {
		writeRaced.Hit()
	}
	return v
}

// report gives an evaluation's failure to its caller. If it may stem from a write that has not
// applied, it first follows that write through the log (X5). A conflict tells the caller nothing of the data.
func (h *committer) report(c *Call, e evaluation, failure error) verdict {
	if api.HasCode(failure, api.Code_CONFLICT) {
		return respond(&wire.Response{Error: api.AsError(failure), HotKey: e.contested})
	}
	if len(e.unapplied) == 0 {
		return refuse(failure)
	}
	return h.confirm(c, wire.Failure(failure))
}
