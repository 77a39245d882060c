package holder

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// core is what all kinds of requests share: the lock, the lease, the transactions under way and the way to the log.
// What a read needs comes first.
type core struct {
	env *Env
	// version rises whenever the state changes or the lease ends.
	version atomic.Uint64

	mu sync.Mutex
	gate
	txns txn.Scheduler
	log  pipeline
	// written is at or above every version, applied or proposed.
	written hlc.Timestamp
	// newest is at or above every stored version, and unlike written does not rise when the lease moves.
	newest  hlc.Timestamp
	parking parking
	watches watches

	term uint64
	// records is the replica's.
	records *txn.Records
	// wake asks the replica to call Take and Tick, and says whether others queue behind the work.
	wake   func(urgent bool)
	births txn.Births
	// noteDue is when the locks in the log must be noted anew, or zero if it has none.
	noteDue time.Duration
}

// step is a part of a request that runs under mu, once the lease is known to cover the clock's
// reading and the next write.
type step func(c *Call, now hlc.Timestamp) verdict

func (h *core) locked(c *Call, run step) Wait { return c.conclude(h.admitted(c, run)) }

func (h *core) admitted(c *Call, run step) verdict {
	now, mono := h.env.Clock.Now(), h.env.Mono()
	c.Began = cmp.Or(c.Began, mono)
	h.mu.Lock()
	defer h.mu.Unlock()
	if wait := h.admit(c.Request, now, mono); wait.Pending() {
		if wait == lapsed {
			h.wake(false)
		}
		return waitFor(wait)
	}
	if h.standby != nil && changesKeys(c.Request) {
		return refuse(errReadOnly)
	}
	// A transaction that is sent again must get its first outcome, so it is refused only once that has been looked for.
	if c.unfit = h.checkTimes(c); c.unfit != nil && c.Request.Commit == nil && c.Request.Prepare == nil {
		return refuse(c.unfit)
	}
	if req, next := c.Request, h.highWater.Next(now); (req.Commit != nil || req.Prepare != nil || req.ImportStep != nil) && !h.env.Clock.Foreseen(next) {
		return waitFor(waitForClock(h.env.Clock.Wall(), next)) // T2
	}
	v := run(c, now)
	if v.wait.Pending() {
		h.flush() // It may be waiting for a proposal that was kept back.
	}
	if v.signal != nil && c.Host != nil {
		return h.park(c, v.signal)
	}
	return v
}

// adopt lets a request go on with a timestamp that another holder chose.
func (h *core) adopt(ts hlc.Timestamp) verdict {
	if !h.env.Clock.Observe(ts) || !h.covered(h.env.Mono(), ts) {
		return waitFor(Wait{For: 10 * time.Millisecond})
	}
	return verdict{}
}

func (h *core) describe() verdict {
	route := &wire.Route{Range: h.state.Range, Holder: h.env.Store, Term: h.term}
	return respond(&wire.Response{Routes: []*wire.Route{route}})
}

func (h *core) stop() {
	h.stopped = true
	h.version.Add(1)
	h.txns.Clear()
	h.watches.endAll()
}

func (h *core) propose(p *proposal) verdict { return h.proposeAs(p, p.command) }

// proposeAs is propose for a proposal that need not keep its command.
func (h *core) proposeAs(p *proposal, cmd *command.Command) verdict {
	if in := p.intent; h.hedged && in != nil && in.Part == nil {
		in.Came = h.env.Mono()
	}
	due := h.log.add(p, cmd, h.bounds, h.env.Mono)
	h.highWater.Record(cmd.Timestamp)
	h.written = max(h.written, cmd.Timestamp)
	if cmd.AddsVersions() {
		h.newest = max(h.newest, cmd.Timestamp)
		h.watches.endFor(cmd.Writes)
	}
	// Other requests wait for a contended key's write and a pause.
	if h.txns.Locks.Contended() || h.pause != nil {
		h.hurry()
	} else if due {
		h.wake(false)
	}
	if p.call == nil && p.intent == nil {
		return waitFor(Until(p.ended()))
	}
	return verdict{proposed: true}
}

// flush has the replica take all proposals at its next poll.
func (h *core) flush() {
	if h.log.release() {
		h.wake(false)
	}
}

// hurry has it take them at once.
func (h *core) hurry() {
	h.log.release()
	h.wake(true)
}

// confirm answers a call once all earlier commands have applied under this lease. Unlike the lease's own
// checks, that proves the holder's state to be current even if its clocks have stood still.
func (h *core) confirm(c *Call, response *wire.Response) verdict {
	return h.propose(&proposal{command: &command.Command{}, call: c, response: response})
}

// change stops serving, and proposes a new state with the floor raised to the high-water mark. The
// request is tried again once that has applied, and should then find nothing left to do.
func (h *core) change(c *command.Command) verdict {
	if v := h.log.awaitExclusive(); v.stops() {
		return v
	}
	c.Timestamp = max(c.Timestamp, h.highWater.Summary())
	c.State.Born = max(c.State.Born, h.births.Latest())
	if c.Right != nil {
		c.Right.Born = c.State.Born
	}
	p := &proposal{command: c}
	h.log.exclusive, h.pause = p, p
	return h.propose(p)
}

// proposeBulk proposes a command that works on many rows. The caller has seen that nothing exclusive is under way.
func (h *core) proposeBulk(c *Call, cmd *command.Command, response *wire.Response) verdict {
	h.log.bulks++
	h.log.exclusive = &proposal{command: cmd, call: c, response: response}
	return h.propose(h.log.exclusive)
}

func (h *core) readRecord(brief bool, name *command.Record) ([]byte, error) {
	if value := h.records.Value(name); value != nil {
		return value, nil
	}
	return h.env.Engine.Reads(brief).Record(name.Kind, name.Key, name.Id)
}
